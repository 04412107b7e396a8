# The feed's position and the identity of files

## The problem

At `4c704af5` the feed's position was a read log on the feed's host, and a file was identified by its inode, birth time, file handle, name, modification time, and samples of
its lines. `file_identity.py` and the five modules around it had 1,313 lines, and the README had 11 rows about lost, repeated or stuck feeds. They had two causes:

- The position and the job could disagree. After a restore of either, the feed was refused, or skipped and repeated rows without an error.
- Each new way to rotate a file needed another rule, and each rule opened files in places where a read error stopped `--follow`.

## The position

| Option | Result |
|---|---|
| Keep the read log, and back it up with the job | What the manual said. A log from another moment misplaced rows after a change of the batch size |
| All positions in each batch | Not built: 10,000 files need about 600 kB a batch |
| A cursor with the 16 latest positions and an XOR digest of all, and the rest in a state file | Chosen. The digest proves that the file belongs to the cursor, so any copy of it is safe |
| Store each batch's positions in the state file | As in [the feed's prototype](feed-schema.md#the-prototype). It costs a sync a batch. Storing a position only when it leaves the cursor costs none for up to 16 growing files |

A lost state file with more than 16 files is rebuilt from the cursors in the job's log. If that is trimmed too, the feed stops: 4 KiB cannot hold any number of positions.

Rows are stored in the state file before they are submitted, so a consumer may delete a file that was read. The same table is the forecaster's write-ahead log.

## The identity

A file is named after its first row, and a chained XXH3 of its rows proves that it continues a position.

| Question | Options | Choice |
|---|---|---|
| Digest the text or the values? | The text survives a change of the schema. The values survive a spreadsheet that saves `1.50` as `1.5` | Values, since the manual promised that. They also work for formats without lines |
| Two files with one first row | The prototype refused them. That stops every directory whose files start with an idle row | They differ if their first *two distinct* rows differ |
| Equal files under unrelated names | The prototype read one as a copy, with a notice. `4c704af5` fed both | Refused. The notice lost three of four ports' rows in a test that passed before |
| A rotated part that is shorter than what was read | Refusing it is strict | Accepted. `copytruncate` makes one whenever the feed reads a row between the copy and the truncation |
| Files whose rows are all equal | Their rows identify nothing | The name decides, and then the modification time |

The first guess was that identity needs neither names nor times. With that version, these situations of the old tests lost rows without an error: equal files of two
cabinets, one-row files with equal values, and the rotated parts of an idle port. So names and times remain, but only to reject a match that the rows allow, or to choose
among several. No inode identifies a file. It only has to agree if a file has both grown and got an unrelated name: without that, an idle port's file that replaced
another's between two runs lost its rows.

`4c704af5` kept checksums of some windows of lines, to refuse a copy without its first rows beside the intact original. That needs no stored data, since the original exists:
if a part appears although its current file was not rotated, the feed searches that file for the part's first two rows. Refusing every such part was simpler, but stops a
transfer of history that copies `a.csv` first.

## What failed

- A name with other rows was always in doubt if its earlier rows were gone. Under logrotate's `rotate N`, that is what happens to `a.csv.2` once a feed misses over N/2 rotations:
  50 of 60 random schedules with up to N rotations between runs were refused. Such a name is now new if later rows have moved to an older part. If no fed part is left, the feed still stops, since a
  whole part may have been deleted unread.
- The digest first had each value in its column's type. A code such as `8a` makes a numeric column text, so all files counted as edited, and after a rotation `--continue-file`
  skipped another file's count. A type that was proposed anew after a lost state file made a moved file new. A plain number in text now has the number's digest.
- The first probe stopped at the scanner's position, which is ahead of the chunk that it has yielded. A file with a header above each row was refused. A feed that
  `4c704af5` had started showed it.
- A listing misses a file that is renamed during it. The feed took that for a deletion, and later refused the file. It now lists again before it forgets a name.
- 4,000 files with one equal row took over 200 s, since each was compared with all earlier ones. Indexed by name, 1,000 take 6.9 s and 3,000 take 20.4 s.
- One of 300 seeds of `tests/feed/test_exactly_once.py` lost two steps of the forecaster. After a lost state file, new rows were read before any series was long enough, and
  were skipped like a new stream's first rows. Their batches now wait.
- The conversion of a read log first kept all its observations. Where the old release had misread a zone, each series then had its rows twice, hours apart. It now compares
  the checksum of a file's first time, and drops the observations if that differs.

## The conversion

Each release's own command fed six sources of a model that takes rows: plain, killed in mid-run, with a zone, with a header above each row, with a total, and a pipe.
Rows were appended, and this feed continued against a copy of the job's batches. In 23 of the 24 cases each row was fed once. `88917a0` misread `UTC+02:00` and stored only a digest of
the values, so that case asks for `--continue-file`.

## Costs

CPU time in one run each on a busy host, with an in-memory job and two columns:

| | |
|---|---|
| 2 million rows of one file, 10,000 a batch | 9.3 s |
| A restart after ten more rows, which verifies the file | 4.9 s |
| 4,000 files of ten rows | 38 s, since each is parsed once to identify it and once to read it |
| A restart with those files | 0.4 s, and a state file of 1.3 MB |

## Evidence that disappears

An independent test left four ways to lose or repeat rows. In each, the feed had concluded from the absence of evidence.

| Case | Rejected | Chosen |
|---|---|---|
| A longer file in a reused inode was read as a renaming | Ignoring inodes, which refuses every file that grows and is then renamed | The inode and its creation time, from `statx`. Without them, a refusal. Calling this case undecidable was wrong |
| A file without a header took the only layout after all others were deleted | | The state file keeps the headers |
| A file that was absent at the migration returned | A list in the state file, by base name | A position without rows, so the cursor's digest covers it |
| Another key gave a moved file other values, so it looked new | Refusing each new file while a fed one is missing, which stops ordinary spools | A new file's first rows are also read by the earlier schemas, and the cursor names the stated keys |

## A moved file after a key has changed its values

The identity is a digest of values, so a key such as `missing` makes a fed file look new. The state file's earlier schemas showed that, and nothing did once it was lost or old.

| Option | Result |
|---|---|
| The names of the stated keys in the cursor | It misses an added key, another value and the 17th name. It remains, since it also keeps new rows from being read without a key |
| A digest of the schema in the cursor | Not built. A schema that is proposed from other files differs harmlessly, as in its layouts, so ordinary recoveries would stop. The next batch would also replace the digest while the moved file waits |
| A digest of the file's lines up to its second row, in the partition's name | Chosen. A new file is refused if it starts with a partition's lines, and has another first row. Equal lines and equal keys cannot give that, so it stops no other feed |

It costs 12 bytes a position, so a cursor has about 50 instead of 60. The earlier schemas remain for a file that was also saved in another notation.

## The keys in the cursor, and rows without their empty cells

Two repeats remained after a lost state file. Both changed a fed file's values, so that it looked new after a move.

| Cause | Rejected | Chosen |
|---|---|---|
| Another key, and the file was saved in another notation | A digest of the stated keys alone. It refuses, but only the latest keys can be stated again, and a file that was fed under earlier ones can return later | The cursor has the stated keys after each change, up to 1 KiB, and above that their digest. A feed without its state applies the latest, and reads each new file's first rows under the earlier ones too |
| A later JSON line has a new field, so each earlier row gained an empty cell | The name and the value of each filled cell. It was built first, and made a moved file new once a title was edited | Only the values of the filled cells. `1,` now equals `,1`, which matters only for files whose rows can be equal anyway |

The first guess was that the first repeat needed a lost state file. It did not: an earlier schema has no layout for a file with another delimiter, and the error was
taken for "not fed". The earlier schema is now extended from that file.
In three alternating runs, encoding 50,000 rows of 3 columns for their digests took 16.6 to 18.8 ms of CPU time before, and 18.1 to 19.4 after. For 6,000 rows of 21 it was 5.6 to 6.2, and 3.1 to 3.8.

## Inferred keys in the cursor

One repeat remained. After a lost state file, other files changed an inferred role, and a fed file that was also moved and saved with other digits matched neither digest.

| Option | Result |
|---|---|
| A digest of the lines that ignores digits and titles | Not built. Each further notation needs another rule, and distinct files would collide |
| Restoring the cursor's schema as the stored one | Rejected at first, since a feed that the user has repaired by deleting its state file stops at the same cell again. Then [built](bugs/lost-state-file-changes-columns.md), since inferring again gave the model other types |
| The compressed schemas in the cursor, used only to recognize fed files | Chosen at first, and kept for the earlier schemas |

The guess that 4 KiB cannot hold a schema was wrong for most tables. With names of three words, 3, 20, 100 and 150 columns take 138, 379, 1,173 and 1,665 bytes. Above 1,536
the cursor has only a digest. A feed without its state then continues if it infers the same schema or recognizes every fed file, and otherwise stops.

## More positions than a cursor holds

A batch with over about 50 files, or a conversion with over 16, left positions only in the state file. Searching for the files whose ends give the cursor's digest fails once
one of them is deleted, and was not built. Now a batch's metadata has up to 1,024 such positions, compressed, and later batches have the rest. A feed on a real cluster
continued twice without its state file after batches of 1,000 files. The header's 64 KiB remain a limit: a state file that is lost before the rest was logged still stops the feed.

## Columns that the releases read as text

Non-English month names and Indian digit groups are now times and numbers. The known issue blamed read logs without waiting rows. The fixtures showed otherwise: from version 2
they have the last batch's rows, and so the roles. But version 1 has none, and with every version the roles were forgotten with the state file. All 13 new cases failed.
The conversion now takes a role from the log, or else from a file's first three rows as the releases did, and makes it a stated key if it differs from the inferred one.
Searching for the roles that give the logged checksums was rejected, since it finds nothing once the fed files are deleted.

## The digests in a cursor

A file's partition is 16 hex digits of its first `row_digest`, the first 12 of the XXH3-64 of its lines up to the second row, each with one comma for each inner run of the characters `,;\|."`, space, tab and byte-order mark, without the outer runs and its terminator, and seeded with that of the line before, and `.INDEX` if needed. A partition `absent-ROW_COUNT-DIGEST` stands for the first rows of a file that the migration did not find. `row_digest` is the XXH3-64 of a row, seeded with that of the row before. A row has its filled cells in the order of the names: first each number as float64, and then each text after the byte 0xFF. A decimal with up to 15 digits before its point counts as a number also in text. A series' time is the first number. A Kafka partition has its number, the next offset and the XXH3-64 of the last value. Prometheus has the partition `samples`, 2^21 times the last sample's Unix milliseconds plus its number among that time's samples, and a digest: the upper 32 bits of the XXH3-64 of its sorted labels as JSON, and the count of samples from the start of the previous hour. Its partition `late` counts the samples that were read again.

## When an identity is in doubt

| In doubt | Not in doubt |
|---|---|
| A name, or a rotated part of it, has other rows, and no file has the earlier ones | The feed had seen the deletion, a link got another target, or a rotation has moved later rows to an older part |
| A file has the first two distinct rows of a fed file, and then other rows or fewer | It is the part that `copytruncate` left without the last rows |
| A file has the rows of another that still exists, as `port2.csv` beside `port1.csv`, or `eth0.1.csv` beside `eth0.csv` | Its name differs only by suffixes of rotation and compression |
| A file has the rows of one whose deletion the feed had seen | It has that file's base name, and its rows are not all equal |
| A file has the rows of one that has disappeared since the last scan | It has that file's base name or modification time, or its inode and creation time, or that name has a new file |
| A new part starts with two distinct rows that follow each other in its current file | The current file was rotated since the last scan |
| A new file has no header, and another has or had one | An earlier part has the header |
| The rows of a rotated part and of its current file are all equal, as for an idle port without timestamps | The current file is still shorter. It waits for a different row |

A part belongs to the current file with its name in the nearest directory. A number before the extension, as in `10.0.0.1.csv`, is no rotation's if
that file has parts of its own. After logrotate's `copytruncate`, a file without a header has that of its earlier part. A row that the rotation
has cut in two is refused, so let the writer flush whole lines.

Times and inodes are known only from the state file, and some file systems store no creation time.
A file that has changed is read again up to its position, so that any edit is found. With `--follow` that takes at most 5% of the time. In between, the last 4 KiB
before the position are compared.

### Limits

In each case, two situations that need different answers leave the same files.

| The files | The two situations | The feed |
|---|---|---|
| A last line without a terminator, and no visible writer | A complete row, as spreadsheets save it, or the start of one | Without `--follow`, or in a compressed file, reads it as a row and says so |
| Between two scans, a file is emptied or replaced, and a new one starts with all its rows | A rotation by copying, or another writer's equal rows | Continues the file, and says so. `identity = "path"` makes it new |
| A fed name has other rows, and no file has the earlier ones | A rotation that has deleted every fed part, or an edit of every row | Stops until the file is declared |
| A new name has some rows of a fed file, but another first row | A copy without its first rows, or data that repeats rows, which have no key | Feeds it, unless it is a rotated part that replaces that file, or appears beside it |
| The state file is lost or old, other files make the feed infer other values for a file, and that has both a new name and other text up to its second row, apart from delimiters, quotes and decimal marks | A fed file that was saved in another notation, or other data | Feeds it |
| The state file is lost or old, and a file was deleted | The file had further rows, or none | Cannot feed those rows. The forecaster then counts only rows after the cursor's time until it has caught up |
