# Bug 822: a disk that held one layer stopped a job's saves

[full-disks.md](full-disks.md) has the cause and the fix. The test is `tests/faults/storage/disk_for_one_layer_stops_saves.py`.
