# Bug 156: merging rounds an angle, and a degenerate `fermi_sea` has no fixed particle number

**Found by.** A model tester.

## Merging

**How it showed.** At cutoff 0, a rotation beside one with a parameter of 1e12 had an error of 1e-5.

**Cause.** A merged angle is stored as a constant plus its parameter terms.

**Fix.** Rotations do not merge if those terms' magnitudes add up to more than 32.

**Test.** `SavedOperatorTest.MergingKeepsThePrecisionOfAnAngleBesideALargeParameter`.

**Cost.** Such rotations stay separate gates.

In 300 random circuits with constants and parameters up to 1e12, the largest error is now 2e-14, and was 2e-4 in 34befef.

## The Fermi sea

**How it showed.** Two fermions on a ring of four sites gave 1.125 for a sum of correlations that is 1 in every state of two.

**Cause.** Each orbital at the Fermi energy was filled independently, which keeps the state Gaussian.

**Fix.** The state is the equal mixture of all ground states of the given numbers. A string's Pfaffian is a polynomial in the
filling of the degenerate orbitals, and `ShellQuadrature` averages it exactly. Jobs of arithmetic 4 or earlier are read as before.

| Option | Verdict |
|---|---|
| Refuse | The 12x12 lattice at half filling is degenerate |
| Choose one ground state | It is arbitrary, and changes the densities |
| Project on the number | Not built. It takes 12 complex Pfaffians for any string on the periodic 12x12 lattice |
| Interpolate at real fillings | Not built. The weights grow exponentially with the string's length |
| Interpolate on a circle (chosen) | 2 complex Pfaffians for 4 or 6 operators of one spin, 3 for 8 or 10. Stable for 143 orbitals |

**Tests.** `degenerate_fermi_sea_has_no_fixed_particle_number.py`, `test_open_shells_have_fixed_particle_numbers` and
`test_large_open_shell_has_fixed_number_and_parity`.

**Cost.** Such a state takes 1.5 times the memory. Eight steps of the half-filled 12x12 model at the tolerance 0.001 keep the
same terms, and took 25 processor seconds for 23 (open) and 26 for 19 (periodic), in single runs on a loaded machine. The double
occupancy changes by 1.5e-4.
