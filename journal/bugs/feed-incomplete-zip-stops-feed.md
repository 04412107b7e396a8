# A `.zip` file that was still arriving stopped `feed --follow`

- **Found by** the independent test of the clients.
- **Showed as** `cannot be decompressed` and an exit during an upload that took a second. A `.gz` file was awaited.
- **Cause:** an incomplete file is awaited only after its position is verified. A zip archive fails when it is opened, which came before that, even for a new file.
- **Fix:** a file that is read from its start is opened after the empty extent that ends the verification. One that stays incomplete is named as having no data rows, and is refused without `--follow`.
- **Test:** `test_incomplete_zip_is_named_and_awaited_with_follow_and_otherwise_refused` in `tests/feed/test_feed.py`.
