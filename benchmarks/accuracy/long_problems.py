"""Quenches that outlast any affordable truncation, as jobs without a truncation. exact_values/ has their values."""

from benchmarks.accuracy.problems import (
    PROBLEMS,
    Job,
    build_bond_layer,
    build_circuit,
    build_hubbard,
    build_neel_state,
    build_site_layer,
    list_sublattice,
)

DISORDER_POTENTIALS = [
    *[-0.6473336, 1.4347059, -1.5261614, 0.8694117, 0.8554309, 1.27289, -1.7081184, 1.3346633],
    *[0.0378672, -1.884978, -1.181467, -1.1290071, 1.4527944, -1.4162368, -1.9441859, 1.3986997],
]


def build_quench(row_count: int, interaction: float, variant: str = "neel", observable: str = "z") -> Job:
    """Return 80 steps of a Hubbard model with 4 columns, and a product of Z at the central site as the observable."""
    size = [row_count, 4]
    site_count, center = 4 * row_count, row_count // 2 * 4 + 2
    occupations = {}
    if variant == "doped":
        for parity, spin in enumerate(["up", "down"]):
            occupations[spin] = [site for site in list_sublattice(size, parity) if site not in (center - 1, center - 3)]
    elif variant == "stripes":
        occupations = {spin: list(range(0, site_count, 2)) for spin in ("up", "down")}
    job = build_hubbard(size, interaction, 0.025, 80, {}, **occupations)
    if variant == "disorder":
        job["model"]["potentials"] = DISORDER_POTENTIALS[:site_count]
    qubits = {"z": [center], "onsite_zz": [center, site_count + center], "neighbor_zz": [center - 1, center]}[
        observable
    ]
    return job | {"observable": [{"pauli": " ".join(f"Z{qubit}" for qubit in qubits), "coefficient": 1}]}


def build_ising(size: list[int], state: str, pauli: str, coupling: float, **fields: float) -> Job:
    return build_circuit([build_bond_layer(size, Z=coupling), build_site_layer(size, **fields)], 60, state, [pauli])


def build_xxz(size: list[int], state: str, pauli: str, **angles: float) -> Job:
    return build_circuit([build_bond_layer(size, **angles)], 40, state, [pauli])


NEXT_HOPPING_MODEL = {
    "type": "hubbard",
    "size": [4, 4],
    "boundary": "periodic",
    "interaction": 8,
    "next_hopping": -0.25,
    "time_step": 0.03,
    "order": 2,
    "steps": 80,
    "occupations": {"up": [2, 5, 7, 8, 13, 15], "down": [1, 4, 6, 11, 12, 14]},
}
FLUX_MODEL = build_quench(4, -4, "stripes")["model"] | {"flux": 0.2, "time_step": 0.035}
TORUS_MODEL = {
    "type": "ising",
    "size": [4, 6],
    "boundary": "periodic",
    "field": 3.04438,
    "time_step": 0.02,
    "steps": 80,
}

# The constants of term budgets may be chosen on the tuning sets only.
PROBLEM_SETS = {
    "tuning": {
        "neel_u4_4x4": build_quench(4, 4),
        "neel_u4_3x4": build_quench(3, 4),
        "neel_u2_3x4": build_quench(3, 2),
        "neel_u8_3x4": build_quench(3, 8),
        "doped_u4_onsite_zz_3x4": build_quench(3, 4, "doped", "onsite_zz"),
        "stripes_u6_3x4": build_quench(3, 6, "stripes"),
    },
    "held_out": {
        "neel_u2_4x4": build_quench(4, 2),
        "neel_u8_4x4": build_quench(4, 8),
        "doped_u4_4x4": build_quench(4, 4, "doped"),
        "disorder_u4_4x4": build_quench(4, 4, "disorder"),
        "stripes_u6_4x4": build_quench(4, 6, "stripes"),
        "neel_u4_onsite_zz_4x4": build_quench(4, 4, "neel", "onsite_zz"),
        "neel_u4_neighbor_zz_4x4": build_quench(4, 4, "neel", "neighbor_zz"),
        "doped_u4_onsite_zz_4x4": build_quench(4, 4, "doped", "onsite_zz"),
        "next_hopping_u8_torus_4x4": {"model": NEXT_HOPPING_MODEL, "observable": {"quantity": "spin", "site": 5}},
        "attractive_flux_4x4": {"model": FLUX_MODEL, "observable": {"quantity": "density", "site": 6}},
    },
    "spin_tuning": {
        "critical_ising_4x6": build_ising([4, 6], "0" * 24, "Z15", -0.04, X=-0.1217752),
        "tilted_ising_zz_4x5": build_ising([4, 5], "0" * 20, "Z11 Z12", 0.075, Z=0.05, X=0.05),
        "xxz_neel_4x5": build_xxz([4, 5], build_neel_state([4, 5]), "Z12", X=0.05, Y=0.05, Z=0.03),
        "xxz_4x5": PROBLEMS["xxz_4x5"],
        "domain_wall_chain_18": PROBLEMS["domain_wall_chain_18"],
    },
    "spin_held_out": {
        "critical_ising_torus_4x6": {
            "model": TORUS_MODEL,
            "initial_states": ["0" * 24],
            "observable": {"quantity": "spin", "site": 8},
        },
        "tilted_ising_mean_3x6": PROBLEMS["tilted_ising_mean_3x6"],
        "ising_paramagnet_4x5": build_ising([4, 5], "+" * 20, "X7", -0.05, X=-0.1),
        "xy_transverse_4x5": build_xxz([4, 5], "+" * 20, "X7", X=0.06, Y=0.06),
        "heisenberg_stripes_zz_3x6": build_xxz([3, 6], "01" * 9, "Z8 Z9", X=0.05, Y=0.05, Z=0.05),
        "xyz_ladder_2x10": build_xxz([2, 10], "0+1r-" * 4, "Z5", X=0.1, Y=0.06, Z=-0.04),
    },
}
LONG_PROBLEMS = {name: job for problems in PROBLEM_SETS.values() for name, job in problems.items()}
