"""bench/backup-under-load: traffic beside a backup, and its restore."""
