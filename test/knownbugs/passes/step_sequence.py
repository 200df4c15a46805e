"""Runs a sequence of operations on a cluster, and checks lifetimes and passes.

Usage: step_sequence.py STEP... [--control]. --control omits each step that begins with "+". A step is a method of Sequence, as NAME or NAME=INTEGER.
Set-up options, in any position: initial_offset=SECONDS, no_counter, restart_window=SECONDS, downlink_lifetime=SECONDS.
"""
from mixedcluster import *

RATES = (2_000_000, 50_000_000)
LATER_CONTACT = ("gs-01", 600, 900, *RATES)


class Sequence:
    def __init__(self, cluster, downlink_lifetime_s):
        self.downlink_lifetime_s = downlink_lifetime_s
        self.cluster, self.results, self.next_port = cluster, [], 9100

    def record_result(self, is_correct, text):
        self.results.append((bool(is_correct), ("" if is_correct else "WRONG ") + text))

    def require_command(self, *arguments):
        code, output, errors = self.cluster.run_command("operator", *arguments)
        require_result(code == 0, f"{arguments} exited with {code}: {errors}")
        return output

    def create_server(self, name="sat-001", **options):
        self.next_port += 1
        return RecordingServer(self.cluster, name, self.next_port, **options)

    def get_outcome(self, stream_id, timeout_s=20):
        wait_until(lambda: get_stream(self.cluster, stream_id)["state"] in OUTCOMES, timeout_s)
        stream = get_stream(self.cluster, stream_id)
        return f"{stream['state']} {stream.get('reason', '')}".strip()

    def wait_for_queues(self, timeout_s=60):
        return wait_until(lambda: self.cluster.call_api("operator", "GET", "queues")[0] == 200, timeout_s)

    def open_pass(self):
        self.cluster.open_pass()

    def close_pass(self):
        self.cluster.plan_contacts([LATER_CONTACT])
        time.sleep(3)

    def wait_seconds(self, duration_s):
        time.sleep(duration_s)

    def stop_gateways(self):
        for name in self.cluster.gateways:
            self.cluster.stop_node(name)

    def restart_gateways(self, offset_s=0):
        self.cluster.correct_clocks(offset_s)
        self.wait_for_queues()

    def reboot_gateways(self, offset_s=0):
        self.cluster.correct_clocks(offset_s, is_reboot=True)
        self.wait_for_queues()

    def freeze_gateways(self, duration_s):
        """Stops the gateways for duration_s, which their private monotonic and boot clocks omit, as in paused virtual machines. Their wall clocks stay correct."""
        self.stop_gateways()
        time.sleep(duration_s)
        for name in self.cluster.gateways:
            self.cluster.commands[name][:0] = ["unshare", "--time", f"--boottime=-{duration_s}", f"--monotonic=-{duration_s}"]

    def restart_station(self):
        restart_node(self.cluster, "gs-01")

    def crash_spacecraft(self):
        restart_node(self.cluster, "sat-001")
        time.sleep(2)

    def restart_spacecraft(self):
        restart_node(self.cluster, "sat-001", signal.SIGTERM)
        time.sleep(2)

    def take_backup(self):
        self.require_command("cluster", "backup", "backup.json")

    def restore_backup(self):
        self.restore_cluster("backup.json")

    def restore_without_backup(self):
        self.restore_cluster()

    def restore_cluster(self, *arguments):
        cluster = self.cluster
        self.stop_gateways()
        for name in cluster.gateways:
            shutil.rmtree(f"{cluster.directory}/data/{name}")
        self.require_command("cluster", "restore", *arguments)
        for name in cluster.gateways:
            edit_config(cluster, name, lambda config: config.update(simulation={}))
            cluster.start_node(name)
        require_result(self.wait_for_queues(), "the restore did not finish in 60 s")

    def stop_survivor(self):
        self.require_command("cluster", "safe-to-stop", "gateway-3", "--wait")
        time.sleep(1)
        self.cluster.stop_node("gateway-3", signal.SIGTERM)
        self.cluster.gateways.remove("gateway-3")
        time.sleep(3)

    def reboot_survivor(self):
        self.cluster.gateways = sorted({"gateway-3", *self.cluster.gateways})
        self.cluster.replace_boot_id()

    def override_recovery(self):
        """Loses gateway-2 and the disk of gateway-1."""
        cluster = self.cluster
        self.stop_gateways()
        cluster.gateways = ["gateway-1", "gateway-3"]
        shutil.rmtree(cluster.directory + "/data/gateway-1")
        self.require_command("cluster", "write-config", "gateway-1", "--offline")
        for name in cluster.gateways:
            edit_config(cluster, name, lambda config: config.update(simulation={}))
            cluster.start_node(name)
        time.sleep(7)
        for _ in range(3):
            outputs = [cluster.run_command("operator", "cluster", "override-recovery", name) for name in reversed(cluster.gateways)]
            if self.wait_for_queues(15):
                return
        raise SetupError(f"the override did not resume the cluster: {outputs} {list_problems(cluster)}")

    def hold_commands(self):
        """Saves a command that waits on board for a closed port."""
        self.long_id = send_stream(self.cluster, b"long", lifetime_s=1800, is_unattended=True, port=9001)
        time.sleep(6)

    def open_uplink_pass(self):
        self.cluster.plan_contacts([("gs-01", 4, 424, 2_000_000, 0), LATER_CONTACT])
        time.sleep(8)

    def check_long_command(self):
        time.sleep(3)
        server = RecordingServer(self.cluster, "sat-001", 9001)
        outcome = self.get_outcome(self.long_id, 40)
        self.record_result(outcome == "delivered" and [entry["data"] for entry in server.connections] == [b"long"], f"long command is {outcome}")

    def hold_downlink(self):
        """Saves on board a payload's stream with downlink_lifetime_s."""
        connection = self.cluster.namespaces["sat-001"].create_socket()
        connection.connect((self.cluster.get_device_address("a1"), 8000))
        connection.sendall(bytes(100_000))
        connection.shutdown(socket.SHUT_WR)
        require_result(wait_until(lambda: get_acknowledged_bytes(connection) > 100_001, 10), "the spacecraft did not save the bytes")
        connection.close()
        self.downlink_deadline = time.time() + self.downlink_lifetime_s

    def check_downlink(self):
        self.cluster.start_tunnel("a1")
        server = RecordingServer(self.cluster, "a1", 8000)
        self.open_pass()
        count_bytes = lambda: sum(len(entry["data"]) for entry in server.connections)
        is_complete = wait_until(lambda: count_bytes() == 100_000, 20)
        streams = [(stream["state"], stream.get("reason")) for stream in list_streams(self.cluster)]
        self.record_result(is_complete, f"the device has {count_bytes()} downlink bytes; streams {streams}")

    def check_expired_downlink(self):
        sleep_until(self.downlink_deadline + 10)
        self.cluster.start_tunnel("a1")
        server = RecordingServer(self.cluster, "a1", 8000)
        has_arrived = wait_until(lambda: any(entry["data"] for entry in server.connections), 20)
        self.record_result(not has_arrived, "the downlink arrived after its deadline" if has_arrived else "the downlink did not arrive")

    def check_staged_pass(self):
        cluster, server = self.cluster, self.create_server()
        origin = cluster.plan_contacts([("gs-01", 8, 18, *RATES), LATER_CONTACT])
        send_stream(cluster, b"staged", port=self.next_port)
        sleep_until(origin + 6)
        end_partition = cluster.partition_node("gs-01", cluster.gateways)
        self.record_result(wait_until(lambda: server.connections and server.connections[0]["end"], 13), f"staged pass made {len(server.connections)} connections")
        end_partition()

    def check_uplink_pass(self, lifetime_s=1800):
        """The contact is long enough for its permit to be valid if lifetime_s is short."""
        cluster, server = self.cluster, self.create_server()
        cluster.plan_contacts([("gs-01", 5, 25 if lifetime_s == 1800 else 425, 2_000_000, 0), LATER_CONTACT])
        saved_at, stream_id = time.time(), send_stream(cluster, b"uplink", port=self.next_port, lifetime_s=lifetime_s)
        self.record_result(wait_until(lambda: server.connections and server.connections[0]["end"], 20), f"uplink-only pass made {len(server.connections)} connections")
        self.open_pass()
        outcome = self.get_outcome(stream_id)
        self.record_result(outcome == "delivered", f"{outcome} at {time.time() - saved_at:.0f} s of {lifetime_s} s")

    def check_old_disk(self):
        """A command arrives in an uplink-only pass, waits under a connect lock, and runs. The spacecraft restarts on a disk from before that."""
        cluster, server = self.cluster, self.create_server()
        disk, count_runs = cluster.directory + "/data/sat-001", lambda: sum(bool(entry["data"]) for entry in server.connections)
        end_outage = cluster.drop_packets("sat-001", "ip saddr 10.144.0.0/15")
        cluster.plan_contacts([("gs-01", 4, 424, 2_000_000, 0), LATER_CONTACT])
        stream_id = send_stream(cluster, b"fire thruster", port=self.next_port)
        time.sleep(16)
        self.close_pass()
        shutil.copytree(disk, disk + ".old")
        end_outage()
        require_result(wait_until(count_runs, 30), "the command did not run within 30 s of the outage's end")
        time.sleep(1)
        cluster.stop_node("sat-001")
        shutil.rmtree(disk)
        os.rename(disk + ".old", disk)
        cluster.start_node("sat-001")
        self.open_pass()
        outcome = self.get_outcome(stream_id, 30)
        self.record_result(count_runs() == 1, f"the command ran {count_runs()} times, and is {outcome}")


def reproduce_bug(is_control):
    words = [word.lstrip("+").partition("=")[::2] for word in sys.argv[1:] if word != "--control" and not (is_control and word[0] == "+")]
    options = {name: value for name, value in words if not hasattr(Sequence, name)}
    require_result(set(options) <= {"initial_offset", "no_counter", "restart_window", "downlink_lifetime"}, f"unknown steps in {options}")
    downlink_lifetime_s = int(options.get("downlink_lifetime", 60))
    cluster = create_cluster(int(options.get("initial_offset", 0)), station_count=1, has_counter="no_counter" not in options,
                        spacecraft_settings={"restart_window_ms": 1000 * int(options.get("restart_window", 180))},
                        payload_port_rules=[{"port": 8000, "priority": "normal", "lifetime_ns": downlink_lifetime_s * 10**9}])
    with cluster:
        sequence = Sequence(cluster, downlink_lifetime_s)
        for name, value in words:
            if name not in options:
                try:
                    getattr(sequence, name)(*[int(value)] if value else [])
                except SetupError as error:
                    raise SetupError(f"{name}: {error}; earlier results: {sequence.results}") from error
        return not all(is_correct for is_correct, _ in sequence.results), "; ".join(text for _, text in sequence.results)


run_reproduction(reproduce_bug)
