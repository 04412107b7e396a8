# A spare replayed for a minute while commits waited

- **Found by** the independent test of workers.
- **Showed as** 56.2 s without a commit after one crash.
- **Cause:** a copy was compared with a replay only while the stage had two holders.
- **Fix:** while commits wait, a replay of over 20 s gives way to a copy that promises to be 1.5 times as fast.
- **Test:** `test_crash_with_a_stale_spare`.
- **Cost:** the comparison assumes at least 1 Gbps, so the copy can lose on a much slower link.
