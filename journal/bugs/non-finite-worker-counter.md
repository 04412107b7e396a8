# One NaN from a worker broke status, export and log copy

The independent test of the operator's tools found it. After one heartbeat with a NaN counter, every command that reads the status failed, also after the revocation.
The status passed the counters on, and JSON encodes NaN as null, which clients refuse.
Received numbers are now clamped to a finite range, except the loss and the gradient norm. A stored member loses a deadline or link rate outside that range.
Clamping, unlike a refusal, cannot disconnect an honest worker of an earlier release.
`tests/simulation/test_extreme_messages.py` shows it. The cost is that of `long-worker-message-stops-coordinators.md`.
