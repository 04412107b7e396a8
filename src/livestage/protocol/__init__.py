"""Messages, records, digests, configuration and the interfaces that protocol logic runs against."""
