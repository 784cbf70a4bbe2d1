# Bug 331: a value after double excitations meets its tolerance and is 4 bars off

**Found by.** A model tester.

**How it showed.** A UCC doubles circuit on a Hartree-Fock state of 12 qubits gave -0.848214 ± 0.00088 for -0.851824,
with `stop_reason` `tolerance`. Of 146 random circuits, 13 missed their bars, by up to 5.1 times.

**Cause.** The unseen error assumed that the Gaussian reference describes every gate of up to four Majorana operators,
and subtracted the reference's value from each path through one. A double excitation has no mean field in a Fock state,
so the correction lacks the values that it gives truncated branches.

**Fix.** A path through a gate on over three qubits counts in full in the Majorana basis too, as it did in the Pauli
basis. The same seeds then had no miss in 148 circuits, and at most 0.67 bars.

Of 150 circuits that also have single excitations, 2 still miss instead of 10, by 1.16 and 1.01 bars. Their corrections
stay at 1.9e-6 and 1.4e-6 as the cutoff goes to 0, which exceeds the 1.1e-6 that a bar allows for rounding. The likely
cause is the tables' single precision, summed over the steps of one long repetition.

**Test.** `tests/faults/physics/coupled_cluster_value_exceeds_met_tolerance.py`.

**Cost.** The script's two jobs meet their tolerance with 2,933 and 13,404 stored terms, instead of 373 and 955.
