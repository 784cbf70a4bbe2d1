"""One job for each feature, with parameters drawn from a seed, and the plain job that it is compared with."""

import itertools
import math
import random
from dataclasses import dataclass

from benchmarks.circuits import Json
from benchmarks.compiled_circuits import compile_to_ladders, unroll_to_qasm

# The cutoffs of the small inputs are this much larger, which leaves about a thousandth of the terms.
SMALL_CUTOFF_FACTOR = 40


@dataclass(frozen=True)
class FeatureJob:
    job: Json
    reference_name: str | None = None  # The job that differs only by the feature.
    export_format: str | None = None  # If set, `export` is timed in place of `run`.


class FeatureCatalog:
    def __init__(self, seed: int, *, is_small: bool) -> None:
        self._generator = random.Random(seed)
        self._scale = SMALL_CUTOFF_FACTOR if is_small else 1
        self._is_small = is_small
        self._interaction = round(self._generator.uniform(3.5, 5.5), 2)
        self._time_step = round(self._generator.uniform(0.036, 0.044), 4)
        self._size = self._generator.choice([9, 10, 11])
        self._site = [self._size // 2, self._generator.randrange(2, self._size // 2)]
        self._spin_angles = [round(self._generator.uniform(0.13, 0.2), 3) for _ in range(2)]

    def _make_truncation(self, cutoff: float, **limits: int) -> Json:
        return {"truncation": {"cutoff": cutoff * self._scale, **limits}}

    def _build_hubbard(self, cutoff: float = 8e-6, **fields: object) -> Json:
        model = {"type": "hubbard", "size": [self._size] * 2, "interaction": self._interaction}
        model |= {"time_step": self._time_step, "steps": 24} | fields
        return {"model": model, "observable": {"quantity": "spin", "site": self._site}} | self._make_truncation(cutoff)

    def _build_ising(self, site: int, channel: Json | None = None, **limits: int) -> Json:
        """Return a circuit on the 7x7 lattice, whose symmetry depends on the observable's `site`."""
        sites = range(49)
        bonds = [(first, first + 1) for first in sites if first % 7 < 6] + [(first, first + 7) for first in sites[:-7]]
        layers: list[list[Json]] = [
            [{"pauli": f"X{qubit}", "angle": self._spin_angles[0]} for qubit in sites],
            [{"pauli": f"Z{first} Z{second}", "angle": self._spin_angles[1]} for first, second in bonds],
        ]
        layers += [[channel | {"qubits": [qubit]} for qubit in sites]] if channel else []
        return {
            "qubits": len(sites),
            "circuit": {"layers": layers, "repeat": 16},
            "observable": [{"pauli": f"Z{site}", "coefficient": 1}],
            "initial_states": ["0" * len(sites)],
        } | self._make_truncation(2e-5, **limits)

    def _build_hubbard_circuit(self, dephasing: float = 0) -> Json:
        """Return the 7x7 Hubbard model without its on-site Z rotations, as layers."""
        sites = range(49)
        layers: list[list[Json]] = []
        for stride, parity in itertools.product((1, 7), (0, 1)):
            first_sites = [site for site in sites if site // stride % 7 in range(parity, 6, 2)]
            layers.append([])
            for first, letter in itertools.product(first_sites + [site + 49 for site in first_sites], "XY"):
                middle = "".join(f" Z{qubit}" for qubit in range(first + 1, first + stride))
                layers[-1].append(
                    {"pauli": f"{letter}{first}{middle} {letter}{first + stride}", "angle": -self._time_step}
                )
        layers.append(
            [{"pauli": f"Z{site} Z{site + 49}", "angle": self._interaction * self._time_step / 2} for site in sites]
        )
        errors = [[{"pauli": f"Z{qubit}", "probability": dephasing}] for qubit in range(98)]
        layers += [[{"noise": "pauli", "errors": error} for error in errors]] if dephasing else []
        return {
            "qubits": 98,
            "circuit": {"layers": layers, "repeat": 24},
            "observable": [{"pauli": "Z17", "coefficient": 1}],
            "initial_states": ["10" * 49],
        } | self._make_truncation(2e-5)

    def _build_molecule(self) -> Json:
        """Return a Hamiltonian with synthetic integrals that decay with the distance between the orbitals."""
        orbital_count = 6 if self._is_small else 11
        pairs = list(itertools.combinations_with_replacement(range(orbital_count), 2))
        terms = []
        for p, q in pairs:
            value = 0.4 * p - 1.5 if p == q else self._generator.gauss(0, 0.3) * math.exp(-0.7 * (q - p))
            terms += [
                {"fermion": f"{a}{s}^ {b}{s}", "coefficient": value} for s in "ud" for a, b in sorted({(p, q), (q, p)})
            ]
        for (p, q), (r, s) in itertools.combinations_with_replacement(pairs, 2):
            scale = 0.5 * math.exp(-1.1 * (q - p + s - r)) / (1 + 0.3 * abs(p + q - r - s))
            value = scale if p == q and r == s else self._generator.gauss(0, scale)
            indices = {(*left, *right) for left in ((p, q), (q, p)) for right in ((r, s), (s, r))}
            indices |= {(c, d, a, b) for a, b, c, d in indices}
            terms += [
                {"fermion": f"{a}{x}^ {c}{y}^ {d}{y} {b}{x}", "coefficient": round(value / 2, 7)}
                for (a, b, c, d), x, y in itertools.product(sorted(indices), "ud", "ud")
                if abs(value) > 2e-4 and (x != y or (a != c and b != d))
            ]
        occupied = list(range(orbital_count // 2))
        model = {"type": "hamiltonian", "sites": orbital_count, "time_step": 0.1, "steps": 10, "terms": terms}
        return {
            "model": model | {"occupations": {"up": occupied, "down": occupied}},
            "observable": {"quantity": "density", "site": orbital_count // 2},
        } | self._make_truncation(4e-6)

    def _build_centered_hubbard(self, size: int) -> Json:
        job = self._build_hubbard(3e-6, size=[size, size], steps=20)
        return job | {"observable": {"quantity": "spin", "site": [size // 2] * 2}}

    def _list_hubbard_variants(self) -> dict[str, Json]:
        site_count = self._size**2
        orbitals = [[round(self._generator.gauss(0, 1), 3) for _ in range(site_count)] for _ in range(site_count // 3)]
        filling = self._generator.randrange(site_count // 3, site_count // 2)
        ramp = [round(self._interaction * (0.7 + 0.025 * step), 4) for step in range(24)]
        pulse = [round(0.6 * math.sin(0.4 * step + 0.2), 4) for step in range(24)]
        plain = self._build_hubbard()
        torus = self._build_hubbard(size=[8, 8], boundary="periodic", steps=16)
        coarse = self._build_hubbard(3e-5, steps=16)
        cutoff = plain["truncation"]["cutoff"]
        untruncated = {key: value for key, value in coarse.items() if key != "truncation"}
        gradient = self._build_hubbard(2e-5, steps=8, time_step=0.08, interaction={"parameter": "u"})
        return {
            "fermi_sea": self._build_hubbard(occupations={"fermi_sea": {"up": filling, "down": filling - 3}}),
            "slater": self._build_hubbard(occupations={"orbitals": {"up": orbitals, "down": orbitals[2:]}}),
            "mixed_state": self._build_hubbard(occupations={"densities": {"up": 0.45, "down": 0.3}}),
            "singlets": self._build_hubbard(size=[10, 10], occupations={"singlets": "columnar"}),
            "lattice_mean": torus | {"observable": {"quantity": "double_occupancy"}} | self._make_truncation(3e-6),
            "energy": self._build_hubbard(size=[8, 8]) | {"observable": {"quantity": "energy"}},
            "length_limit": plain | self._make_truncation(8e-6, max_majorana_length=8),
            "ramp": self._build_hubbard(interaction={"values": ramp}),
            "pulse": self._build_hubbard(vector_potential=[{"values": pulse}, 0]),
            "second_order": self._build_hubbard(order=2),
            "no_symmetry": self._build_hubbard(2e-5) | {"symmetry": False},
            "site_map": torus | {"observable": {"quantity": "spin", "site": "all"}},
            "correlation_map": coarse | {"observable": {"quantity": "spin_correlation", "sites": [self._site, "all"]}},
            "green_function": coarse | {"observable": {"correlator": "green", "source": self._site, "probes": "all"}},
            "cutoff_list": plain | {"truncation": {"cutoff": [16 * cutoff, 4 * cutoff, cutoff]}},
            "tolerance": untruncated | {"accuracy": {"tolerance": 2e-3 * self._scale}},
            "term_budget": plain | {"truncation": {"max_terms": 200_000 // self._scale}},
            "gradient": gradient | {"parameters": [{"u": self._interaction}], "gradient": True},
            "sweep": gradient | {"parameters": [{"u": 2 + 0.1 * index} for index in range(30)]},
        }

    def list_jobs(self) -> dict[str, FeatureJob]:
        """Return the jobs by name. Each reference precedes the jobs that name it."""
        jobs = {"hubbard": FeatureJob(self._build_hubbard())}
        jobs |= {name: FeatureJob(job, "hubbard") for name, job in self._list_hubbard_variants().items()}
        jobs |= {f"export_{name}": FeatureJob(self._build_hubbard(), "hubbard", name) for name in ("json", "npy")}
        jobs |= {
            "molecule": FeatureJob(self._build_molecule()),
            "lattice_14x14": FeatureJob(self._build_centered_hubbard(14)),
            "lattice_34x34": FeatureJob(self._build_centered_hubbard(34), "lattice_14x14"),
            "hubbard_circuit": FeatureJob(self._build_hubbard_circuit()),
            "hubbard_dephasing": FeatureJob(self._build_hubbard_circuit(0.001), "hubbard_circuit"),
            "hubbard_qasm": FeatureJob(
                unroll_to_qasm(compile_to_ladders(self._build_hubbard_circuit())), "hubbard_circuit"
            ),
        }
        for prefix, site in (("ising", 15), ("symmetric_ising", 24)):
            variants = {
                "depolarizing": self._build_ising(site, {"noise": "depolarizing", "probability": 0.002}),
                "damping": self._build_ising(site, {"noise": "amplitude_damping", "gamma": 0.003}),
                "weight_limit": self._build_ising(site, max_weight=9),
            }
            jobs[prefix] = FeatureJob(self._build_ising(site))
            jobs |= {f"{prefix}_{name}": FeatureJob(job, prefix) for name, job in variants.items()}
        return jobs
