# A spare on the survivor's host needed two copies in series

- **Found by** the independent test of the fix that counts copies by host.
- **Showed as** 33.5 s without a commit after one crash, and a drain forecast without a server.
- **Cause:** the spare first had to replace a holder of another stage, which then moved.
- **Fix:** if every spare shares a host with a stage on two hosts, one joins another stage in advance. Starting both copies at the crash would leave that other stage with one copy too.
- **Test:** `test_holder_is_replaced_with_one_copy_if_the_only_spare_shares_the_other_host`.
- **Cost:** that spare computes, as a holder beyond `holders_per_stage`. If no other stage has two holders on other hosts, a new server is still needed.
