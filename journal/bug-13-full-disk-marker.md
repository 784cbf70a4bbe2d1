# Bug 13: a full disk invalidated the identity marker

**Symptom.** A model tester found it. The member stayed down while another machine was.

**Cause.** The marker had two files, and only the empty one could be replaced.

**Fix.** It is one file that names its own inode number and birth time, and is renamed into place. Without birth times,
a valid marker is not rewritten. A member also writes a probe before it gives up its identity.

**Tests.** operations/full_disk_invalidates_identity_marker; `EtcdDisk`.

**Cost.** Version 2 of the marker. Version 1 stays valid.
