# Bug 180: fixed
"""The Neel state is a stripe state in a `hamiltonian` model with `sites` whose two-site terms are not single hops.

The terms are the spin exchange S_i . S_j on a 2x4 lattice, in ladder operators. The graph of the two-site terms is
bipartite, but the default state is udud/udud instead of udud/dudu, without a message. With --control, each bond also
has a hop of 1e-12. Needs the `paulimesh` package on PYTHONPATH.
"""

import sys

import paulimesh

bonds = [(site, site + 1) for site in (0, 1, 2, 4, 5, 6)] + [(site, site + 4) for site in range(4)]
terms = []
for first, second in bonds + [bond[::-1] for bond in bonds]:
    terms.append({"fermion": f"{first}u^ {first}d {second}d^ {second}u", "coefficient": 0.5})
    for first_spin in "ud":
        for second_spin in "ud":
            text = f"{first}{first_spin}^ {first}{first_spin} {second}{second_spin}^ {second}{second_spin}"
            terms.append({"fermion": text, "coefficient": 0.125 if first_spin == second_spin else -0.125})
    if "--control" in sys.argv:
        terms.append({"fermion": f"{first}u^ {second}u", "coefficient": 1e-12})
job = {
    "model": {"type": "hamiltonian", "sites": 8, "terms": terms, "time_step": 0.01, "steps": 1, "occupations": "neel"},
    "observable": {"quantity": "energy"},
    "truncation": {"cutoff": 1e-6},
}
energy = paulimesh.run(job, threads=1).values[0, 0, -1]
print(f"energy {energy:.4f}, expected {-len(bonds) / 4}")
sys.exit(0 if abs(energy + len(bonds) / 4) < 1e-2 else 1)
