"""The coordinator's HTTPS API. `docs/api.md` describes it."""
