# Applying noise

A layer of 288 amplitude dampings could be 288 passes with one exchange each, where a coefficient has two addends as in a
rotation. It is one pass instead: each term walks its own channels, and its branches continue through the later ones.
A string can then receive many branches, so they are summed in 128-bit fixed point to keep the bits independent of
threads and workers. Without a cutoff a term with k Z factors has 2^k - 1 branches, so a pass then takes four dampings.

The first version walked every term field by field. That was 25-29% of the profile, about 165 ns per term. Terms that
cannot branch, which are nearly all, now take one table lookup for each nonzero byte of their mask.

CPU seconds of two alternating runs on 2 threads, under a load of about 40:

| Job | Field by field | Byte tables |
|---|---|---|
| `hubbard`, 20 steps, cutoff 1e-6, no noise | | 4.98, 5.04 |
| the same with depolarizing noise on each qubit | 6.43, 7.85 | 5.14, 4.88 |
| the same with amplitude damping on each qubit | 7.97, 9.01 | 4.94, 5.22 |
| `noisy_ising` | 7.02, 6.20 | 5.38, 5.77 |
