# Bug 14: `chown -R` invalidated the identity marker

**Symptom.** A model tester found it. Two of three machines never started.

**Cause.** The marker held a change time.

**Fix.** It holds the birth time (bug 13). Since a restore in place keeps that, a voter replaces its marker every 5 s. A
waiting member logs why.

**Tests.** install/changed_owner_blocks_cold_start; `EtcdDisk`.

**Cost.** File systems without birth times keep the old behaviour, with the logged reason.
