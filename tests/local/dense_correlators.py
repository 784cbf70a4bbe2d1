"""Exact correlators of small Trotterized models, from dense matrices in the job's qubit order."""

import functools

import numpy as np

PAULI_MATRICES = {"x": np.array([[0, 1], [1, 0]]), "y": np.array([[0, -1j], [1j, 0]]), "z": np.diag([1, -1])}


def embed_factors(factors, qubit_count):
    """Return the tensor product of `factors`, a dictionary from a qubit to its matrix."""
    return functools.reduce(np.kron, [factors.get(qubit, np.eye(2)) for qubit in range(qubit_count)])


def exponentiate(hamiltonian, time):
    energies, vectors = np.linalg.eigh(hamiltonian)
    return (vectors * np.exp(-1j * time * energies)) @ vectors.conj().T


def list_bond_layers(size):
    sites = np.arange(size[0] * size[1]).reshape(size)
    pairs = [(sites[:, start:-1:2], sites[:, start + 1 :: 2]) for start in (0, 1)]
    pairs += [(sites[start:-1:2], sites[start + 1 :: 2]) for start in (0, 1)]
    return [list(zip(first.ravel(), second.ravel(), strict=True)) for first, second in pairs if first.size]


class DenseModel:
    """A first-order step whose layers have the Hamiltonians `layers`."""

    def __init__(self, model, layers):
        self.step_count = model["steps"]
        unitaries = [exponentiate(layer, model["time_step"]) for layer in layers]
        self.step = functools.reduce(lambda product, unitary: unitary @ product, unitaries)

    def evolve_operator(self, operator):
        """Return the operator at time 0 and after each step."""
        operators = [operator]
        for _ in range(self.step_count):
            operators.append(self.step.conj().T @ operators[-1] @ self.step)
        return operators


class DenseHubbardModel(DenseModel):
    def __init__(self, model):
        self.site_count = model["size"][0] * model["size"][1]
        self.annihilators = [
            embed_factors(
                dict.fromkeys(range(mode), PAULI_MATRICES["z"]) | {mode: np.array([[0, 1], [0, 0]])},
                2 * self.site_count,
            )
            for mode in range(2 * self.site_count)
        ]
        self.bond_layers = list_bond_layers(model["size"])
        hops = [sum(self.make_hop(*bond) for bond in layer) for layer in self.bond_layers]
        self.hopping_layers = [-hop - hop.T for hop in hops]
        on_site_layer = sum(
            model["interaction"] * self.make_density(site, "up") @ self.make_density(site, "down")
            + model.get("potentials", [0] * self.site_count)[site] * self.make_density(site)
            for site in range(self.site_count)
        )
        super().__init__(model, [*self.hopping_layers, on_site_layer])

    def get_annihilator(self, site, spin):
        return self.annihilators[site + (self.site_count if spin == "down" else 0)]

    def make_hop(self, source, target, spin=None):
        spins = [spin] if spin else ["up", "down"]
        return sum(self.get_annihilator(target, spin).T @ self.get_annihilator(source, spin) for spin in spins)

    def make_density(self, site, spin=None):
        return self.make_hop(site, site, spin)

    def make_current(self, source, target, spin=None):
        return 1j * (self.make_hop(source, target, spin) - self.make_hop(target, source, spin))

    def make_spin(self, site, axis="z"):
        modes = [self.get_annihilator(site, spin) for spin in ("up", "down")]
        return sum(
            value / 2 * modes[row].T @ modes[column] for (row, column), value in np.ndenumerate(PAULI_MATRICES[axis])
        )

    def make_state(self, occupations):
        """Return the density matrix of a product state, or of a Fermi sea without degeneracy."""
        if "fermi_sea" in occupations:
            counts = {
                spin: sum(self.make_density(site, spin) for site in range(self.site_count)) for spin in ("up", "down")
            }
            deviations = [counts[spin] - occupations["fermi_sea"][spin] * np.eye(len(self.step)) for spin in counts]
            vector = np.linalg.eigh(sum(self.hopping_layers) + 100 * sum(item @ item for item in deviations))[1][:, 0]
            return np.outer(vector, vector.conj())
        if "densities" in occupations:
            densities = [np.broadcast_to(occupations["densities"][spin], self.site_count) for spin in ("up", "down")]
        else:
            densities = [np.isin(range(self.site_count), occupations[spin]) * 1.0 for spin in ("up", "down")]
        return functools.reduce(np.kron, [np.diag([1 - density, density]) for density in np.concatenate(densities)])


class DenseIsingModel(DenseModel):
    """A chain with a coupling of 1 and a field along x."""

    def __init__(self, model):
        self.site_count = model["size"][1]
        bonds = [self.make_spin(site) @ self.make_spin(site + 1) for site in range(self.site_count - 1)]
        field = sum(self.make_spin(site, "x") for site in range(self.site_count))
        super().__init__(model, [-2 * model["field"] * field, -4 * sum(bonds)])

    def make_spin(self, site, axis="z"):
        return embed_factors({site: PAULI_MATRICES[axis] / 2}, self.site_count)

    def make_density(self, site, spin=None):
        return np.eye(2**self.site_count) / 2 - self.make_spin(site)

    def make_state(self, symbols):
        signs = {
            "+": ("x", 1),
            "-": ("x", -1),
            "r": ("y", 1),
            "l": ("y", -1),
            "0": ("z", 1),
            "1": ("z", -1),
            "m": ("z", 0),
        }
        factors = [(np.eye(2) + signs[symbol][1] * PAULI_MATRICES[signs[symbol][0]]) / 2 for symbol in symbols]
        return functools.reduce(np.kron, factors)


def make_operator(dense_model, observable, sites):
    quantity, spin = observable.get("correlator") or observable["quantity"], observable.get("spin")
    if quantity in ("spin", "spin_correlation"):
        return dense_model.make_spin(*sites, observable.get("axis", "z"))
    if quantity == "current":
        return dense_model.make_current(*sites, spin)
    if quantity == "green":
        return dense_model.get_annihilator(*sites, spin)
    if quantity == "otoc":
        return np.eye(len(dense_model.step)) - 2 * dense_model.make_density(*sites, spin or "up")
    return dense_model.make_density(*sites, spin)


def compute_correlators(dense_model, observable, site_pairs, states):
    """Return the complex values for the density matrices `states`, indexed by [pair, state, step], from time 0 on."""
    kind = observable.get("kind", "greater")
    evolve_operator = functools.cache(
        lambda *sites: dense_model.evolve_operator(make_operator(dense_model, observable, sites))
    )

    def compute_traces(operator):
        return np.tensordot(states, operator.T)

    def compute_values(source, probe):
        product = source @ probe if kind != "lesser" else 0
        product = product + probe @ source if kind != "greater" else product
        product = product @ product if observable.get("correlator") == "otoc" else product
        return compute_traces(product) - observable.get("connected", 0) * compute_traces(source) * compute_traces(probe)

    def compute_series(source_sites, probe_sites):
        sources = evolve_operator(*source_sites)
        if "quantity" in observable:
            return list(map(compute_values, sources, evolve_operator(*probe_sites)))
        probe = make_operator(dense_model, observable, probe_sites).conj().T
        return [compute_values(source, probe) for source in sources]

    return np.swapaxes([compute_series(*pair) for pair in site_pairs], 1, 2)
