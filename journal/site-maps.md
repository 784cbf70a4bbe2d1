# Site maps from one propagation

**Problem.** `"site": "all"` propagated every site. On a 12x12 torus that was 87 times the cost of one site in the
transformed states. 144 mixed states took 11.3 s where one took 0.20 s.

## Runs and points

| Option | Outcome |
|---|---|
| Keep a run for each site, and make the equivalent ones empty | Rejected without building it. Forecasts, thread shares and time limits assume that a job's runs are alike, so they would be wrong 144-fold |
| Add all transformed states to the job | Rejected: other observables would pay for 144 states |
| Remove the equivalent observables, give each class its own states, and expand them in the result writer | Chosen. Only the writer, a refusal's `export` and the limit on points relate runs to points |

An upgrade restarts an active job with the run count in its record, which the new parser no longer gives. The first
solution added `"site_symmetry": false` to such a job's text. A 0.6.0 job then completed with the bits of separate sites,
which are not those of `run` for its file (bug 780).

## Proving a symmetry

Candidates are translations, reflections and exchanges of axes, and only one that joins two orbits is checked. Each layer
must consist of commuting rotations and map to a layer, with the signs of the fermionic permutation. Comparing the layers
in place would miss the diagonal reflection, which exchanges the horizontal and vertical hopping. Those commute as sums
but not gate by gate, so the commutator of the sums is computed, for each pair of parameters. An open 12x12 lattice then
has 21 classes. Each observable is also compared with the image of its class's first.

Two class counts that I expected were wrong, and the values agreed with separate runs in both. The two bond layers of a
Hubbard ring of 4 commute, so it has reflections about sites. A Heisenberg ring of 5 has no symmetry at all.

## States

All figures are processor seconds on a 12x12 torus with 16 steps, on a loaded machine, and single runs unless stated.

| Change | Case | One site | Map before | Map after |
|---|---|---|---|---|
| Classes alone | hole, cutoff 3e-6 | 2.3 | about 330, extrapolated | 3.0 |
| One pass for diagonal product states | the same | 2.1 | 3.0 | 2.4, median of three |
| The same | 144 mixed states, wall time | 0.21 | 11.3 | 0.49 |
| Comparing stabilizers | columnar singlets, cutoff 3e-6 | 1.9 to 2.5 | over 130, stopped | 1.6 |
| Comparing correlation matrices | Fermi sea, cutoff 1e-4 | 0.40 | not measured | 0.49 |

The states' parity checks cannot be joined from their hashed words, since each set passes a space of codimension 64.
States therefore say whether they are diagonal products, and then share the checks of a basis state.

## Error bars

One run with all 144 states of a hole and three cutoffs took 2.1 s, like one site. But the references exceeded their
512 MiB, so the run had no correction, and its last bar was 0.61 in place of 0.022. Runs with estimates now have at most
4 states, which also lets `accuracy` use term budgets. That map takes 128 s, or 0.9 s a site; separate sites took 1.3 to
1.6 s each. With a term budget it gains nothing: 1.4 s a state against 1.3. The references dominate. Sharing them between
the images of one state would remove that cost, and was not tried.

A second state also changes which method a tolerance selects. With 0.01 and `max_terms` 3e5, one Neel site trusted 16
steps on budgets in 21 s, and the map 13 on cutoffs in 7 s.

A point has the bits of its transformed state in an ordinary job, so the calibration of the bars carries over. Against
exact values on a 2x4 torus, with three quantities and 10 steps in the Neel and a striped state, the largest error of
three cutoffs was 0.92 bars. With a tolerance, and also with a hole, 2 of 720 values exceeded their bars, at most 1.04 times and by 4e-6.

## Spectra

The transform is one-sided, with the trapezoidal rule, and ends at the last time that all sites trust. The Hann window
is the default because the rectangular one gives negative weight. A test measures the line width of free fermions for
each window. The first example, at U = 6, trusted times up to 1.1, whose resolution of 5.7 hid the gap; U = 12 shows it.
