# Differential tests of the rewritten engines of 0.8.0

0.8.0 rewrote much of the layer rule and of the term budgets, and claims that `points` keeps the bits of 0.7.0 for each
rule. A model that wrote none of that code tested the claim for 25 minutes on 6 cores of a loaded machine with AVX-512,
with release builds and separate processes. **It found no wrong answer, crash or hang.**

The builds preceded the final one. The second build had the sweep over the newest blocks first, and ran the seeds from
7,460,000, the four chosen jobs and three of the slowed runs.

## Random large jobs

A generator chose lattices from chains to 32x32 (square, triangular, honeycomb, kagome, cubic), boundaries, Trotter
order, next-nearest hopping, flux, disorder, fields, up to three states, and observables: quantities, sums, long Pauli
strings, and norms from 3e-40 to 7e60. It extrapolated a cutoff for about 3e6 stored terms from two coarse runs.

Each job ran under 0.7.0, and then three times under the new code: with AVX-512; with AVX2 or the baseline under a
memory limit of 0.5 to 1.2 times the peak; and on 1 to 7 local workers. Runs had 1 to 16 threads. From seed 7,440,000
on, the cluster's workers had three different instruction sets, so the vector and scalar entropy coders could meet.

| Jobs | Seeds | Count | Stored terms | Group orders | With `extend` | Differences |
|---|---|---|---|---|---|---|
| Layer rule, switched (288 steps under it) | 7,400,000-10, 7,410,000-26, 7,450,000-06, 7,460,000-10, 7,470,000-08, 7,490,000-09 | 46 | 1.8e6 to 4.8e6 | 2 to 16 | 17 | 0 |
| Layer rule, never switched; one run each | the same | 27 | | | | 0 |
| Layer rule, chosen for their groups | | 4 | 2.8e6 to 3.8e6 | 1, 8, 32 | 1 | 0 |
| Budgets: 46 Hubbard, 20 Heisenberg, 14 Ising | 7,420,000-27, 7,430,000-08, 7,440,000-30, 7,480,000-11 | 80 | up to 3.7e5 | 1 to 48 | 25 | 0 |

Two more seeds were skipped, since 0.7.0 exceeded the timeout. 38 runs were refused under their memory limit, and 0.7.0
refused each of them too. They were repeated with enough memory.

## Slowed workers

One worker at a time was stopped for 10 of each 25 ms, to provoke slice moves and stolen evaluations. All results had the
`points` of 0.7.0.

| Job | Workers | Stored terms | Slice moves | Other fault |
|---|---|---|---|---|
| 12x12, layer rule | 4 | 1.3e6 | 1 | a kill after a save |
| 20x20, layer rule | 3 | 3.1e6 | 2 | a kill after a save |
| 6x6, layer rule, large enough for two waves | 2 | 2.5e7 | 1 | |
| 12x12, 2x33 and periodic 8x8, layer rule | 3 or 4 | 2.9e6 to 3.7e6 | 1, 1, 2 | |
| 12x12, budget | 4 | 2e6 | | a kill after a save |
| 12x12, budget | 3 | 5e6 | | a drain |

## The default rule

Nine jobs without `rule` had a connected correlation, `prepare`, a Fermi sea and singlets, a Gibbs state, a sweep, time
dependence, a map or a lattice mean. Each had the same `points` on three workers as under `run`.

- Four switched. Three of them equal 0.7.0 with `"layers"`. The fourth is a sweep whose point at U = 7 is beyond the
  default's limits, so it was not compared bit by bit.
- Their values differ from those of single gates by 4e-5 to 7e-4. For the largest difference, both rules are up to 2e-3
  from the estimates of a term budget.
- The other five equal 0.7.0 with single gates. One of them keeps single gates only because of its `prepare`, although
  `"layers"` switches there. The likely cause, not confirmed: its interaction keeps rotations about single Z, whose angle
  of 0.06 exceeds the default's limit for quadratic generators.

The export of a 12x12 quench within the default's limits (2.2e6 stored terms, 4 workers) had the reported 32,285,078
terms, norm and value. Its last three steps had the layer rule.

## Earlier harnesses

Each ran for 60 s, and reported no failure.

| Check | First seed | Jobs |
|---|---|---|
| Values, gradients and exports against a state vector | 7,300,000 | 343 |
| The same with symmetries | 7,310,000 | 122 |
| Cutoff 1e-12 against cutoff 0 | 7,320,000 | 220, of which 42 were skipped |
| `repeat` against earlier values | 7,330,000 | 236 |
| Sweeps against single points | 7,340,000 | 24 |
| Wide lattices and graphs | 7,350,000 | 11 |
| Cluster against `run`, with export, `extend` and `resume` | 7,360,000 | 22 |

Free fermions on 12x12 sites have exact values. Cutoff 0 met them to 8e-17 for two steps, and was then refused for
memory, like 0.7.0. Cutoffs of 3e-5 and 1e-7 (1.2e7 stored terms) stayed within `truncated_l1`. At U = 0 the run did not
switch, so **these values do not check the layer rule**.

The check of large jobs compared six on 3 or 4 workers with `run`, at commit 75a91c75, and all were equal. Three were new quenches with the default layer rule and up to 2.6e7 stored terms, and one had
`accuracy`. Two lost a worker; the others ended before their faults. An export of 4.3e6 terms had the reported count, norm and value.

## Not tested by the tester

- Four waves, which need 2^24 stored terms on each worker, and budgets above 5e6 terms.
- More than 7 workers: the grid of stealing peers begins above 16, and sums use a tree above 32.
- A return from the layer rule to single gates was not sought, and jobs with `accuracy` were not compared.
- The reference was 0.7.0, so a fault that both versions share would pass the large comparisons.

One failure was the generator's own: it parsed a job id of only digits as a number. That seed passed when repeated.
