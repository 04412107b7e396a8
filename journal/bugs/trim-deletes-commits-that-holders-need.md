# A trim deleted the commit records that a holder needed to restart

The independent tests of the core and of the operator's tools found it. Holders without space for a second checkpoint kept voting. After a trim and their restart, the stage was lost although both disks were intact.
A holder replays its step records against the commit records after its checkpoint. The trim kept a fixed 2,048 steps, whatever that checkpoint's age.
The leader now refuses a trim unless every copy of a stage has reported a checkpoint within the steps that remain. Retention tries again later, and snapshots continue meanwhile.
`tests/coordinator/test_trim_checkpoints.py` shows it.
The log grows while such a holder has a full disk, or is offline and unknown to a new leader. The refusal names the worker.
