# A holder was blamed for a source that was already blamed

- **Found by:** simulator seed 1000161. No release had it.
- **Showed as:** stage 1 had one very slow holder, and one whose messages to stage 0 were lost. Nothing committed for over 30 s.
- **Cause:** once stage 0 had given its third holder to stage 1, a holder that had waited for the cut-off source was blamed too. Stage 0 took the server back, and only a commit would have ended the blame.
- **Fix:** a silent source is no evidence against its receiver while a holder of an adjacent stage is ineffective.
- **Test:** `test_small_fleets_keep_every_promise[1000160]` in `tests/simulation/test_seeds.py`.
- **Cost:** of two independent faults in adjacent stages, the second is blamed only after the first holder's replacement.
