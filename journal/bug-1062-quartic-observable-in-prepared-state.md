# Bug 1062: term budgets give a spin correlation in a Fermi sea a false bar

Found by a model tester.

**Symptom.** On 2x4, 19 of 46 random spin correlations from a Fermi sea, singlets or triplets missed their bar, by up to 5.4 times, with the tolerance met. Of those,
17 reported a budget. After the fix of [bug 1060](bug-1060-late-losses-exceed-bar.md), two of the tester's four cases still erred by 1.7 and 2.4 bars at 1e4 terms.

**Cause (inferred).** Their errors of 0.0044 and 0.0012 exceed all their losses, 0.0035 and 0.0008, within one horizon. So the reference lacks most of the lost strings'
values, and two budgets agreed by accident. The calibration had no such jobs.

**Fix.** I found no bar that covers them in the time left. So `accuracy` runs no budgets for a fermionic observable with a string of over 2 modes, if a state is prepared and
neither a diagonal product nor sampled. A job with `truncation.max_terms` is unchanged, since it has no bars.

**Test.** `test_bar_covers_a_spin_correlation_in_a_prepared_state`.

**Cost.** These jobs trust far fewer steps, and take longer. At 1e4 terms the last bars of those two cases are 0.037 and 0.13 instead of 0.0027 and 0.0005, and the first
did not meet a tolerance of 0.01 within 45 s on a loaded machine.

**Not covered.** The tester also saw misses with small budgets on 6 sites, for a density, for a Heisenberg energy from triplets (1.3 bars) and from a basis state (1.15 bars). Those were not
rerun after the fix of bug 1060. Two of the 19 jobs reported a cutoff.
