# Another user's `gzip` stopped `feed --follow`

- **Found by** the independent test of the clients.
- **Showed as** an exit with `Permission denied` while the collector's user compressed a fed file. `gzip` keeps its output at mode 0600 until it ends.
- **Cause:** any listed file that could not be opened was an error.
- **Fix:** in a followed directory, a new file that is not readable is named and tried again in each scan.
- **Test:** `test_unreadable_new_file_is_named_and_awaited_with_follow` in `tests/feed/test_feed.py`.
- **Unchanged:** the feed stops if a fed file becomes unreadable, or if one was moved or removed since the last scan while a new file is unreadable, since that file may continue it. A restart continues once it is readable.
