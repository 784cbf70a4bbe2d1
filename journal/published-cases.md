# Published cases

`benchmarks/published.py` builds two public problems from their parameters. All times are on one thread of an AMD EPYC
machine under a load average near 110.

## Kicked Ising, 127 qubits

| Observable | Angle / (pi/32) | Cutoff | Largest error | Most terms | Longest time |
|---|---|---|---|---|---|
| Z62 | 7, 10 | 0 | 4.9e-13, the rounding of the published digits | 2.1e6 | 0.22 s |
| Weight 17 | 12 | 1e-4 | 4.6e-4 | 2.3e7 | 1.9 s |
| Weight 17 with a final kick | 12 to 15 | 1e-4 | 9.1e-4 | 3.1e7 | 2.8 s |

- The cutoff 2e-5 needed over 1.7e8 terms for weight 17, and 5.6 GB.
- The angles 8 and 10 of the last row passed too (errors 8.5e-5 and 5.0e-4), but their exact values are below the
  tolerance, so a result of 0 would have passed. They were removed.
- The value of the second row is second-hand, from a tester's script that cites Begusic's `exact.csv`. I could not open that file.

With a tolerance of 0.01, four threads and the angle 12, the bar of weight 17 is still its range. The exact value is -0.1334.

| Job | Step 5 | Trusted steps | Seconds | Memory |
|---|---|---|---|---|
| Weight 17, `max_terms` 2e6 | -0.138 ± 1.14 | 1 | 1.9 | 0.2 GB |
| Weight 17, default limit | -0.135 ± 1.14 | 2 | 16 | 4.9 GB |
| Weight 10, default limit | 0.318 ± 0.27 | 4 | 9 | 1.6 GB |
| Z62 at the angle 7 | 0.656 ± 0.005 | 5 | 1.0 | 0.2 GB |

At the cutoff 1e-4, weight 17 has lost 57% of its squared norm, and `truncated_l1` is 4.5e4. Its qubits count as hubs, like those of the
parity of a cat state, whose truncated branches add with one sign. Nothing that a run records tells the two apart, so no bar was changed.

## Hubbard, 6x6

I could not open propaq's table. The size, U, steps and cutoff are second-hand, and the state, observable and gate order
are those of the monoprop script in propaq-benchmarks. The table's run may differ in those three.

| Cutoff | Program | Terms | Peak memory | Processor seconds | Last value |
|---|---|---|---|---|---|
| 3e-5 | paulimesh | 1.53e7 | 440 MiB | 5.5 (4.6-6.6) | -0.0257 |
| 3e-5 | monoprop 0.9.2 | 1.76e7 | 1,533 MiB | 77 (73-80) | -0.0199 |
| 1e-5 | paulimesh, one run | 1.13e8 | 3,100 MiB | 38 | -0.0130 |

The runs at 3e-5 alternated three times. paulimesh stores one term for each orbit of a group of order 4. monoprop was not
run at 1e-5, for lack of memory. Its published figures are 1.3e8 terms and 15.6 s on 64 threads.

**Wrong guess:** The first check required all 20 values to agree within 100 cutoffs. It failed at 3e-5, with 5.7e-3, or
190 cutoffs. The last value moves by 1.3e-2 between 3e-5 and 1e-5, so it is not converged, and no multiple of the cutoff
bounds the difference. The check now covers four steps, within 20 cutoffs, and the largest difference is printed.
At 3e-5, monoprop's last value is the nearer one to the finer run.
