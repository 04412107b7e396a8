# Inputs that the feed cannot tell from ordinary ones

The README's known issues list these. In each row, two histories give the feed equal observations and have different right results, so no rule
gets both right. The feed takes the ordinary history, since a stop would break plain use. The notices go to standard error.

| Observation | Ordinary history and its result | Other history and its result | Notice |
|---|---|---|---|
| A settled file without a writer ends with `9,100` and no terminator | An editor or `"\n".join` wrote the value 100. Feed it | The writer of `9,1009` was killed. Omit it | "a last line without a terminator is read as a complete row" |
| `--follow` sees `9,100` unterminated, and then the same bytes in `a.csv.gz` | The writer of `9,1009` crashed, and logrotate ran. Omit it | The writer puts the terminator before each row. Feed it | "either a row or a cut one". A run without `--follow` feeds it |
| `eth0.1.csv` has its own inode and the bytes of `eth0.csv`, for any time | logrotate's `copy` with `extension .csv`. Feed one | A collector wrote both for an idle port and its idle VLAN 1. Feed both | "is not read while", with `--new-file` |
| `eth0.2.csv` has the bytes of `eth0.csv`, and `eth0.1.csv` has others | An idle port, its idle VLAN 2 and its busy VLAN 1. Feed all | A mirror kept `eth0.csv` through two rotations. Skip `eth0.2.csv` | None |
| `20240614_1001.csv` and `20240614_1002.csv` have other polls of `eth0` in one period | The devices 1001 and 1002. Two series | Two exports of one device, with shifted times. One series | The feed stops, and offers `--id-column file` or `--merge-files` |
| `a.csv` with `value`, `7` is gone. `b.csv` has those bytes, and another inode and time | One file per poll, an unchanged value, and a cleanup. Feed it | `cp a.csv b.csv; rm a.csv`. Skip it | "has the bytes of the removed" |
| Inode 1 was `a.csv` with `7`, and is `b.csv` with `7`, `8`. There is no birth time or handle | `echo 8 >> a.csv; mv a.csv b.csv`. Feed `8` | `rm a.csv`, and the new `b.csv` got its inode. Feed both rows | "continues after the 1 rows" |
| A text column with an unknown title has A, B and C for a day each, at one level | One series with a ticket or a build. Keep one series | Three sites of a drive test. Make three | "changes within a series, and is not read as an id" |
| The first read of `date,cell,hour,load` has only `2024-06-14 00:00:00,a,2,5` | An hourly SQL export, of 02:00 | Timestamps in UTC beside a local hour, of 00:00 | "takes its clock time from" |

The last row holds only for that read, since the next poll decides. Holding the first poll back would fix a growing file. But the next poll may be
in another file, or never come, and a deleted file's held rows are in no read log. That would risk losing a poll of the common export to correct
one poll of the rare one, and was not built.

Two more cases are indistinguishable only with the state that the feed has:

- **A copy with a few middle rows, a new inode and a rotated name.** A position has a bounded size, so two long files F and G share one, although
  F has rows R that G lacks. Then `a.csv` is gone, and `a.csv.1` has R. After F, it is an edited copy to skip. After G, it is a new part to feed.
  Only a checksum for every few lines tells them apart, and the read log would then grow with the rows fed. If both changes are in one scan, and the
  part is numbered, the feed reports "does not continue it".
- **A lost read log and a deleted file.** The job has the batches X and X, and only `b.csv` exists, with the rows of X twice. Either a deleted `a.csv`
  gave the first batch, and half of `b.csv` is unfed, or there was no `a.csv`, and all of it was fed. With distinct rows and a single remaining file, a
  search for the last batch would find the position. It gives none in other files, and `build_batch` cannot be inverted. The feed refuses, and repeats no row.

`test_ambiguous_file_is_reported` and `test_unknown_column_with_consecutive_values_is_reported` cover the four notices that were missing.

These tests are expected to fail:

| Input | Test |
|---|---|
| A cut last line | `test_cut_last_line_of_a_writer_that_has_exited_is_not_fed` |
| An unterminated row that is then compressed | `test_unterminated_last_row_is_fed_with_follow_after_its_file_is_compressed` |
| `eth0.1.csv` | `test_equal_file_of_a_port_with_the_number_1_is_fed` |
| `eth0.2.csv` | `test_second_part_beside_its_stale_original_is_not_fed` |
| A number after a date | `test_polls_of_each_busy_hour_are_one_series` |
| A file with one row | `test_file_with_one_row_that_returns_as_another_file_is_fed_once` |
| A reused inode | `test_longer_file_that_reuses_an_inode_is_fed_without_birth_times` |
| An unknown text column | `test_unknown_id_column_divides_series_of_similar_levels` |
| One first poll at midnight | `test_first_poll_at_midnight_ignores_a_local_hour` |
| A copy with a few middle rows | `test_rotated_copy_with_a_few_middle_rows_is_not_fed` |
| A lost read log | `test_feed_continues_without_its_read_log_after_a_file_was_deleted` |

The design in [The feed's position and the identity of files](../feed-identity.md) has since replaced this code and its test.
