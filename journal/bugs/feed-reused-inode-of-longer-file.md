# A longer file that reused an inode lost its first rows

- **Found by:** The README's known issues listed it.
- **Symptom:** Without birth times, a new file that started with the bytes of a deleted one continued after them. With birth times disabled on ext4, 3 of the 120 random sequences of file operations also ended in a false stop.
- **Cause:** The inode number alone related the files.
- **Fix:** Without a birth time, the signature has a checksum of the handle from `name_to_handle_at`, which includes the inode's generation. All 120 sequences then passed. Using it only in the relation of modified files left 6 failures. It was tested on ext4, not on NFS.
- **Test:** `test_file_handle_distinguishes_a_reused_inode_without_birth_times` in `tests/feed/test_equal_files.py`.
- **Cost:** One more system call per file and scan on such file systems. FUSE handles may change, and are not used.
