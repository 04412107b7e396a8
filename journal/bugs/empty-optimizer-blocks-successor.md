# A frozen stage's empty optimizer blocked a successor

- **Found by** the independent test of the frozen stages.
- **Showed as** the refusal of a successor with another split, which was accepted before [every frozen stage kept an empty optimizer](update-cannot-freeze-whole-stage.md).
- **Cause:** the empty optimizer's class, group and attributes were compared with those of the trained stages. In the other direction, a new empty group matched several stored groups with different rates.
- **Fix:** an empty optimizer [is no source of a new split](successor-continues-empty-optimizer.md). A new one keeps its class, and continues the first of several similar groups.
- **Test:** `test_empty_optimizer_refuses_no_successor`.
