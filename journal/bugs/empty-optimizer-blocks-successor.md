# A frozen stage's empty optimizer blocked a successor (partly open)

- **Found by** the independent test of the frozen stages.
- **Showed as** the refusal of a successor with another split, which was accepted before [every frozen stage kept an empty optimizer](update-cannot-freeze-whole-stage.md).
- **Cause:** the empty optimizer's class, group and attributes were compared with those of the trained stages. In the other direction, a new empty group matched several stored groups with different rates.
- **Fix:** an empty optimizer [is no source of a new split](successor-continues-empty-optimizer.md). A new one keeps its class.
- **Open:** a new empty group that matches several groups with different rates is still refused, since continuing the first [gave wrong rates](unfrozen-groups-miss-minimum-rate.md). The case `factors-3` is expected to fail.
- **Test:** `test_empty_optimizer_refuses_no_successor`.
