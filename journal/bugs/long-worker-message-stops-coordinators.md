# One long text from a worker stopped every coordinator permanently

The independent test of the operator's tools found it. One heartbeat with a `refusal` of 523,000 characters made all coordinators abort at every start, also after the revocation.
The text became an event. Each append rewrites the event's page, which then exceeded the transaction limit, and that limit is an assertion.
`transport/message_bounds.py` now bounds every field that a worker or an operator sends, by its type. An event's message has at most 2,000 bytes, also when it is read, so a stored page shrinks at the next append.
`tests/transport/test_message_bounds.py` shows it, and `tests/simulation/test_extreme_messages.py` sets each field to its extremes.
Decoding a heartbeat takes 4.0 µs instead of 2.6, and other messages about 0.6 µs more. No format changed.
