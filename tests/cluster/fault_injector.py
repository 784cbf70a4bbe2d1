"""Injects seeded faults into a LocalCluster.

The faults stay within what the guarantees cover: any processes may crash or pause, but only one worker ever loses
data, and only one etcd member at a time.
"""

import contextlib
import os
import random
import time

from local_cluster import FILE_DAMAGES, corrupt_file, wait_until

TRIGGER_TIMEOUT_SECONDS = 4
# A fault strikes as soon as one of these events is logged. Without an event it strikes at a random time.
PHASE_EVENTS = {
    "exchange": (),
    "checkpoint_write": ("checkpoint_write_started",),
    "before_commit": ("checkpoint_written",),
    "after_commit": ("checkpoint_committed",),
    "recovery": ("recovery_started", "restore_started"),
}


class FaultInjector:
    def __init__(self, cluster, history, seed):
        self.cluster = cluster
        self.history = history
        self.generator = random.Random(seed)
        self.workers = cluster.list_names("worker")
        self.unreliable_worker = self.generator.choice(self.workers)
        self.has_lost_data = False
        self.leader = None
        self.fault_weights = {
            self.kill_workers: 4,
            self.pause_worker: 3,
            self.kill_leader: 2,
            self.pause_leader: 2,
            self.kill_etcd_members: 1,
            self.pause_etcd_members: 1,
            self.replace_etcd_disk: 1,
            self.replace_worker_disk: 2,
            self.corrupt_worker_files: 2,
            self.fill_worker_disk: 1,
            self.kill_all_workers: 1,
            self.kill_cluster: 2,
            self.drain_worker: 1,
        }

    def inject_faults(self, fault_count):
        self.wait_for_phase("after_commit")
        self.audit_disks()
        for name in (self.unreliable_worker, *self.cluster.list_names("etcd")):
            with self.cluster.pause_processes(name):
                self.cluster.back_up_disk(name)
        for _ in range(fault_count):
            inject_fault = self.generator.choices(list(self.fault_weights), self.fault_weights.values())[0]
            phase = self.generator.choice(list(PHASE_EVENTS))
            self.leader = self.cluster.get_leader()
            if phase == "recovery":
                self.cluster.kill_processes(*self.choose_names("worker", 1))
            start = self.history.get_time()
            is_in_phase = self.wait_for_phase(phase)
            inject_fault()
            self.history.add_event("fault", start, fault=inject_fault.__name__, phase=phase if is_in_phase else "other")
            self.cluster.start_processes()
            if not self.has_lost_data:
                self.audit_disks()

    def sleep_randomly(self, max_seconds):
        time.sleep(self.generator.uniform(0, max_seconds))

    def wait_for_phase(self, phase):
        """Return whether the phase was observed."""
        if not PHASE_EVENTS[phase]:
            self.sleep_randomly(1)
            return True
        with contextlib.ExitStack() as stack:
            names = self.workers + self.cluster.list_names("coordinator")
            logs = [stack.enter_context(self.cluster.get_log_path(name).open(errors="replace")) for name in names]
            for log in logs:
                log.seek(0, os.SEEK_END)
            deadline = time.monotonic() + TRIGGER_TIMEOUT_SECONDS
            while time.monotonic() < deadline:
                text = "".join(log.read() for log in logs)
                if any(f'"{event}"' in text for event in PHASE_EVENTS[phase]):
                    return True
                time.sleep(0.001)
        return False

    def audit_disks(self):
        """Count the copies of every committed checkpoint while no worker can write or delete a file."""
        with self.cluster.pause_processes(*self.workers):
            for manifest in self.cluster.read_manifests():
                copy_counts = [self.cluster.count_copies(file["name"]) for file in manifest["files"]]
                self.history.add_event("disk_audit", saved_layer=manifest["layer"], copy_counts=copy_counts)

    def choose_names(self, role, max_count):
        return self.generator.sample(self.cluster.list_names(role), self.generator.randint(1, max_count))

    def pause_processes(self, *names):
        """Pause for a time that is shorter than the failure timeouts in some cases and longer in others."""
        with self.cluster.pause_processes(*names):
            self.sleep_randomly(7)

    def kill_processes(self, *names):
        self.cluster.kill_processes(*names)
        self.sleep_randomly(self.generator.choice([0, 1, 4]))

    def replace_disk(self, name):
        self.generator.choice([self.cluster.erase_disk, self.cluster.restore_disk])(name)
        self.has_lost_data |= name in self.workers

    def kill_workers(self):
        self.kill_processes(*self.choose_names("worker", 2))

    def pause_worker(self):
        self.pause_processes(*self.choose_names("worker", 1))

    def kill_leader(self):
        self.kill_processes(self.leader, *self.generator.choice([[], self.choose_names("worker", 1)]))

    def pause_leader(self):
        self.pause_processes(self.leader)

    def kill_etcd_members(self):
        self.kill_processes(*self.choose_names("etcd", 2))

    def pause_etcd_members(self):
        self.pause_processes(*self.choose_names("etcd", 2))

    def replace_etcd_disk(self):
        names = self.choose_names("etcd", 2)
        self.kill_processes(*names)
        self.replace_disk(names[0])

    def replace_worker_disk(self):
        self.kill_processes(self.unreliable_worker)
        self.replace_disk(self.unreliable_worker)

    def corrupt_worker_files(self):
        self.has_lost_data = True
        damage = self.generator.choice(FILE_DAMAGES)
        with self.cluster.pause_processes(*self.workers):
            for path in self.cluster.list_files(self.unreliable_worker):
                with contextlib.suppress(FileNotFoundError):
                    corrupt_file(path, damage)
            self.cluster.kill_processes(*self.choose_names("worker", 1))

    def fill_worker_disk(self):
        with self.cluster.fill_disks(*self.choose_names("worker", 2)):
            self.sleep_randomly(3)

    def kill_all_workers(self):
        self.cluster.kill_processes(*self.workers)
        wait_until(lambda: {worker["state"] for worker in self.cluster.get_workers().values()} == {"down"}, "eviction")
        start = self.history.get_time()
        time.sleep(0.5)
        self.history.add_event("outage", start)

    def kill_cluster(self):
        self.cluster.kill_processes(*self.cluster.list_names())
        if self.generator.random() < 0.5:
            self.replace_disk(self.unreliable_worker)
            self.replace_disk(*self.choose_names("etcd", 1))

    def drain_worker(self):
        (name,) = self.choose_names("worker", 1)
        self.cluster.run_command("drain", name)
        self.sleep_randomly(2)
        self.kill_processes(*self.choose_names("worker", 1))
        self.cluster.run_command("undrain", name)
