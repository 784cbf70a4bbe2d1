# Bug 50: a refused Hubbard job's export lacks the particle-number phase

**Found by.** A model tester.

**How it showed.** The export of a pair operator after a refusal was off by 0.345.

**Cause.** The reader added (U/2) N only for `export` of a file and for `keep_operator`, but any refused job can be
exported.

**Fix.** From arithmetic 5 on, the term is added whenever an observable does not conserve the particle number.

**Test.** `tests/faults/engine/refused_hubbard_export_lacks_particle_number_phase.py`.

**Cost.** Such jobs have two more rotations on each site, and store the phase's terms: twice as many in the script's
job. Operators that earlier releases stored export as before, without the phase.
