"""Backups of a running job, and their restoration onto empty disks. See journal/backups.md."""
