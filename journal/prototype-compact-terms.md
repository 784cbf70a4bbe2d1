# 8-byte terms and two rates

The report of a standalone prototype, measured against 0.6.0. Its programs are not part of the repository.
[term-budget.md](term-budget.md) says what the product took from it.

**The prototype runs `hubbard` 3.2x faster than 0.6.0, in 14 instead of 64 bytes per stored term, at equal RMS error.**
The speed needs a new rule and small angles. With today's rule the same table saves the memory but runs at 0.5x. The
correction does not yet cover the new rule's error.

Figures are measured unless marked as modelled: processor seconds of 4 threads on a loaded Zen 5 virtual machine, and
peak resident bytes per stored term. Runs alternate, and single ones vary by 20%.

## Where 0.6.0 spends time and memory

| | `hubbard`, 3.5e-6 | `periodic` | `strong_disorder` | `hubbard`, three cutoffs | `hubbard`, 24 steps, tolerance 1e-3 |
|---|---|---|---|---|---|
| Seconds; ns per pair | 75; 67 | 37; 99 | 75; 194 | 100; 83 | 51; 106 |
| Cached pairs, % | 36 | 22 | 20 | 30 | 20 |
| Finding and loading sources | 17 | 15 | 20 | 14 | 9 |
| Building new pairs | 12 | 20 | 19 | 10 | 19 |
| Canonicalization | 4 | 7 | 7 | 3 | 5 |
| Lookups | 10 | 15 | 11 | 9 | 14 |
| Sweeps | 5 | 6 | 2 | 4 | 1 |
| Evaluation, digest | 3 | 3 | 2 | 2 | 2 |
| Page faults, allocator | 11 | 10 | 18 | 8 | 8 |
| Correction, error bars | | | | 18 | 17 |
| Bytes: cache and heap | 24 | 52 | 151 | | |
| Keys; values | 20; 9 | 20; 9 | 19; 9 | | |
| Index; codes | 8; 3 | 8; 6 | 11; 4 | | |

With three cutoffs, 14 of those 18% are `TermSample::add_block`, which hashes every key in every step. The tolerance job
costs mostly through its cautious bars: the corrected values at cutoff 4e-6 are within 7e-4 of its result, with 77 times
fewer terms.

## Roofline

For each thread, a prefetched random update takes 8, 17 and 30 ns in 0.6, 2.5 and 10 GiB. A streaming update takes 0.09
ns per byte (`memory_limits.cc`).

| `hubbard`, 3.5e-6 | Random accesses | Floor, modelled | Measured |
|---|---|---|---|
| 0.6.0 | 1.9e9 (the journal's 1.7 per pair), at 8-17 ns | 19-36 s | 76 s |
| Prototype | 5.3e8, at 8 ns | 6 s | 24 s |

Both are bound by instructions, with flat profiles. So 3x needs fewer pairs; cheaper pairs alone gave 1.4x.

## Results

The stride and R are defined [below](#recommended-design). R is 16 unless stated.

| Job | Stride | Stored terms; relative | 0.6.0, s | Prototype, s | Gain | Bytes |
|---|---|---|---|---|---|---|
| `hubbard`, 3.5e-6 | 3 | 6.0e7; 1.07 | 76 (71-86) | 24 (21-29) | 3.2 | 64 to 14.4 |
| `hubbard`, 1.8e-6 | 3 | 2.2e8; 1.06 | 292 | 90, 100 | 3.1 | 62 to 13.7 |
| No symmetry, 1e-5 | 3 | 5.9e7; 1.07 | 54 (51-62) | 22 (21-23) | 2.4 | 57 to 14.0 |
| 24 steps, 1.2e-7 against 8.5e-8 | 3 | 3.0e7; 1.00 | 29 | 8.2 | 3.5 | 81 to 17.7 |
| Time step 0.05, U = 5, order 4 | 2 | 4.2e7; 1.14 | 54 | 22 | 2.4 | 83 to 17.4 |
| Time step 0.1, R = 4 | 1 | 3.1e7; 0.86 | 44 | 34 | 1.3 | 104 to 31.6 |

Of the 14.4 bytes, the table takes 10.2 and the source lists 3.6. Digests are equal for 1 to 4 threads, all batch sizes
and all table loads that were tried.

The errors below are RMS errors over those of 0.6.0 at equal cutoffs, as geometric means over five or six cutoffs. The
ranges cover exact 3x4 and 4x4, the 12x12 estimates, and windows of 12 to 80 steps. These references also guided the
design.

| Variant, `hubbard` at 3.5e-6 | Seconds | Gain | Bytes | Error |
|---|---|---|---|---|
| 0.6.0 under a memory limit | 111 | 0.7 | 46 | 1 |
| Table alone, nearly today's rule (stride 1, R = 1.2) | 152 | 0.5 | 13.8 | 0.96-1.02 |
| With slow passes (stride 1, R = 16) | 54 | 1.4 | 13.1 | 0.80-**1.30** |
| **Stride 3**, for all three phase shifts | 24 | 3.2 | 14.4 | 0.78-1.15 |
| **Stride 3, R = 8** (recommended) | 25 | 3.1 | 14.4 | 0.79-1.09 |
| Stride 4 | 19 | 4.0 | 14.1 | 0.79-1.14 |
| Stride 6 | | | | 0.71-**2.1** |
| Stride 3 with 12-bit values | | | | 0.79-1.15 |

The rows with time steps 0.05 and 0.1 have errors of 0.84-0.98 on 3x4.

## Recommended design

Let T be the cutoff over the largest sine, and k the stride. Choose k so that k times the largest angle is 0.15 to
0.25. A term is **fast** if it exceeds R T or is diagonal in the initial state. Use R = 8, and 4 at k = 1. At R = 16,
fast terms take 0.03 bytes per stored term and 3% of the rotations on `hubbard`.

**Hash.** A key has one linear hash for each group element, and the least identifies the orbit. A partner costs an XOR
and a minimum, so no pair is cached.

**Table.** Other terms have no key. A slot holds a tag, 2 bits for the stabilizer's order, a 5-bit decay code, a skip
bit and a 15-bit value with the range R T. Cache lines of eight slots overflow linearly. A source supplies its partner's
key when the slot is created or grows large.

**Source lists.** Each round group lists the canonical keys of the table terms above its threshold, in 24 bytes each,
sorted by component and hash. A write that crosses a threshold appends the key. The next pass merges, removes
duplicates, and drops terms that have shrunk.

**Fast pass**, in every step: today's rule in doubles, for each pair with a fast term. A diagonal term tests all its
pairs, since its partner may be the larger one. A fast term's slot has the skip bit.

**Slow pass**, once in k steps for each group, after that group's fast pass. The groups take different steps.

1. Select a component's sources from their old values, and look up all partners.
2. In hash order, each source s rotates once against its partners p without the skip bit. With w = ±kθ, the ratio ρ of
   the stabilizer orders of p and s, Y = Σ w c_p and W² = Σ ρ w²:
   c_s ← c_s cos W − Y sin W / W, and c_p += ρ w (c_s sin W / W − Y (1 − cos W) / W²).
3. Add the weights of gates that reach the same slot first. Strings that a symmetry negates have weight 0.
4. Multiply c_s by cos^-k θ for each of these gates, and c_p by that to the power ρ. The sweep applies all cosines.
5. Set the source's skip bit until its component ends. A new diagonal term gets (k + 1) / 2k of its weight, and becomes
   fast.

Slow passes need no frames, unfolding or sub-rounds. Their float sums need one fixed order on all instruction sets.

**Sweep**, once in k steps: scale by the decay code, remove small values, and compare the integer sum of squares with
its running tally. A rebuild grows the table in place.

## Open problems

- **The correction.** The stride moves values by 0.2-0.7 times the truncation error, and single cutoffs reach an error
  ratio of 1.75. Corrected values are 3-16 times more accurate than plain ones, so this would dominate them. Sample each
  deferred branch as truncated, with weight 1 − k in the step of its slow pass. That is untested.
- **Contract.** Sweeps, counts and norms exist only every k steps. While the operator grows quickly, it has 65-76% of
  today's terms at equal cutoff and error. Pinned check values change: step 20 of `hubbard` at 3.5e-6 is
  -0.2176 instead of -0.2207, and converges to -0.2230. The prototype checks the table's norm exactly,
  but does not tally truncated weight.
- **Collisions.** The prototype has 55-bit fingerprints. A collision merges two small terms and can break determinism.
  At 1e12 terms, 12-bit values, quotienting and seven slots per line give 86 bits, or 0.006 expected collisions, for 1.5
  more bytes (modelled). The width must follow from the job alone.
- **Keys.** Exports need a key log, written on insertion. Slater states need a cached expectation for each term. The
  correction's sample can be one more source list, with thresholds from the hash.
- **Long keys.** Keys over 16 modes never become sources here. That affects under 0.1% of the listings on `hubbard`.

## What failed

| Attempt | Result |
|---|---|
| Streaming all sources through sub-rounds, with a keyless table | 0.5x: 42% of the pairs are unfolded, and every source is hashed and moved in every group |
| Stride 1 and R = 16 at time steps 0.05 and 0.1 | errors of 1.9 and 1.8 |
| Diagonal terms at the slow rate | error 1.5 over ten steps |
| 8-bit decay codes; another owner for pairs of two sources | no change in accuracy |
| Compressed sorted blocks; cached matrices with renumbering | not built. Decoding in each round, or 4 bytes for each pair plus an index, would miss one of the two targets (modelled) |

**Not tested:** several workers, more than 4 threads, AVX2, unequal angles in a group, periodic lattices, spin models,
gradients and noise. On 32 threads the prototype would need about 140 GB/s (modelled), so its gain may shrink. Across
workers, a component's owner must fetch and return its remote slots in each slow pass.

## Features

Single runs of `features/*.json`; `generate_jobs.py` writes these and the other measured jobs. The unit is ns for each
stored term and sweep. The plain quench `base` takes 150-170. Causes are read from profiles, and remedies are untested.

| Job | ns | Cause | Remedy |
|---|---|---|---|
| `fermi_sea`; `slater` | 3,300; 2,570 | Each image becomes a Pauli string and then modes again in each step (45%), with a software popcount (12%) and a Pfaffian (23%) | Evaluate from modes, once for each term |
| `lattice_mean_periodic`; `energy` | 1,590; 400 | Canonicalization under 1,024 or 192 elements takes up to 66% | Fix a translation first |
| `export` | 700 for each exported term | One thread, 16x the run's wall time; `--largest 1000` still takes 370 | Format in parallel; select before expanding orbits |
| `ramp_output_steps`; `ramp_last_step` | 410; 360 | Pairs are built again when angles change | Cache by generators |
| `molecule` | 350 | 1,020 ns for each pair and 830 bytes per term: weak gates are listed and tested | Order gates by angle |
| `heisenberg_triangular`; `tolerance` | 350; 320 | Fast growth defeats the cache | Linear hashes |
| `site_all_periodic` | 220 | 64 propagations, although translations by two sites are symmetries | One run for each class of sites |
| `hubbard_dephasing` | 210 | Noise disables symmetry: 3.7x the time of `hubbard_noiseless` | Orbits with symmetric noise |
| `max_majorana_length` | 170 | So does a limit: 6.7x the time of `no_weight_limit` | Orbits with invariant limits |
| `gradient_tolerance` | 170 | 28 s for a derivative's bar of 0.05; cutoff 5e-6 is within 0.0014 of it in 0.3 s of wall time | Tighter bars |
| Ising with depolarizing; damping; `max_weight` | 85; 95; 195 | Without them 58. Noise restores the table, and a limit prevents streaming | Stream both |
| Singlets, mixed states, second order, next hopping, correlation maps, 8,128 terms | 80-260 | No gap of their own | |

## Targets

| Job, in the product | Speed-up | Bytes |
|---|---|---|
| `hubbard` and `quench`, with error bars too | 2.5x | 15 |
| Without symmetry | 2x | 15 |
| Time step 0.05, or ending during growth | 2x | 18 |
| Time step 0.1 | 1.2x | 25 |
| Slater states | within 1.5x of a product state's time | 4 more |

At 15 bytes, 1e12 stored terms take 234 GB on each of 64 nodes. Nodes of 128 GB hold half as many.

## Running

    sh prototype/build.sh
    python3 prototype/convert_job.py hubbard.json 8 > hubbard.txt
    OMP_NUM_THREADS=4 ./propagate hubbard.txt cutoff=3.5e-6 stride=3 fast_ratio=16

`fast_ratio` is R, and `hubbard.json` is the `hubbard` workload. `compare_accuracy.py` gives the error ratios.
