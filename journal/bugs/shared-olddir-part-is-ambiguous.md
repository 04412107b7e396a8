# A part in a shared `olddir` fits two writers (not changed)

- **Found by** the independent test of the rule for nested writers.
- **Showed as** a refusal of `site/a.csv`, which has no header, beside `a.csv` and `old/a.csv.1` on a first run. Release 5548648 refuses it too.
- **Cause:** the part belongs to the nearest writer, as the manual says.
- **Not changed:** the same files arise if the part is that of `a.csv`, and that of `site/a.csv` was deleted. Using its header could then exchange columns without an error. After a header is added, each row is fed once.
- **Test:** `test_file_takes_no_header_from_a_part_that_is_nearer_to_another_writer` in `tests/feed/test_rotated_names.py`.
