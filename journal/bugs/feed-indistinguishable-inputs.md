# Inputs that the feed cannot tell from ordinary ones (open)

The README's known issues list these. Each has a counterpart with the same evidence and another right result. The feed reads the counterpart
correctly, so any other result, or a stop, would break that.

| Open case | Counterpart |
|---|---|
| A writer exits within the last cell, `9,100` of `9,1009` | A complete file whose last row is `9,100`. Editors and `"\n".join` write no last terminator |
| With `--follow`, a complete unterminated row is compressed | A writer that crashed within the row, and then a rotation. Feeding it trains on a wrong value, and a stop ends a live feed after each such crash. The feed names both readings, and the row stays available to a run without `--follow` |
| `eth0.1.csv` of a VLAN has the bytes of `eth0.csv` | logrotate's `copy` with `extension .csv`, or a manual copy. Either may stay for any time, so no timeout decides |
| A removed file of one row returns with another name, inode and time | The next poll of a spool with one file per poll and no timestamps, whose value is unchanged |
| A longer file reuses an inode, without birth times and file handles | A writer that appends a last row and renames its file between two scans |
| An unknown text column names consecutive series of similar levels | One series with an attribute that changes and never returns, such as a ticket or a build. Only the meaning of the title differs |

Two more cases lack evidence that the feed does not keep:

- **A copy with a few middle rows, a new inode and a rotated name** looks like a new part that was written and rotated between two runs. Only a
  checksum for every few lines tells them apart, and the read log would then grow with the rows fed.
- **A lost read log and a deleted file.** The cluster has the batches, but not the file and line of their rows, and `build_batch` cannot be
  inverted. Finding the last batch in one file gives no position in the others. The feed refuses, and repeats no row.
