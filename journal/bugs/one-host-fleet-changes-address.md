# A fleet on one host stopped after a change of its address

- **Found by** the independent test of the coordinators' fixes.
- **Showed as** no commit in 75 s, with a spare down.
- **Cause:** the voters' old host and the holders' new one counted as two hosts of the stage.
- **Fix:** the voters and the holders are counted separately.
- **Test:** `test_fleet_on_one_host_continues_at_another_address`.
- **Cost:** none.
