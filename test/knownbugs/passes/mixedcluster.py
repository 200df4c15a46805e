"""A Cluster whose roles in $OLD_ROLES (comma-separated) run the executable $PASSVPN_OLD, and helpers for passes and clock corrections."""
import uuid

from netcluster import *


class MixedCluster(Cluster):
    clock_offset_s = 0

    def start_node(self, name):
        if self.commands[name][1] in os.environ.get("OLD_ROLES", "").split(","):
            self.commands[name][0] = os.environ["PASSVPN_OLD"]
        if name in self.gateways:
            edit_config(self, name, lambda config: config["simulation"].update(wall_clock_offset_ns=int(self.clock_offset_s * 1e9)))
        super().start_node(name)

    def correct_clocks(self, offset_s, is_reboot=False):
        """Follows docs/plan.md: sets all wall clocks, stops all gateways, and starts them. With is_reboot, they get a new boot ID."""
        self.clock_offset_s = offset_s
        for name in self.gateways:
            self.signal_node(name, signal.SIGTERM)
        for name in self.gateways:
            self.processes[name].wait(60)
        if is_reboot:
            self.replace_boot_id()
        for name in self.gateways:
            self.start_node(name)
        require_result(wait_until(lambda: all(self.call_api("operator", "GET", "health", gateway=name)[0] == 200 for name in self.gateways), 40), "the gateways are not healthy")

    def replace_boot_id(self):
        """Only the private mount namespace of each later gateway process has the new boot ID."""
        with open(self.directory + "/boot_id", "w") as file:
            file.write(f"{uuid.uuid4()}\n")
        script = f'mount --bind {self.directory}/boot_id /proc/sys/kernel/random/boot_id && exec "$@"'
        for name in self.gateways:
            if self.commands[name][0] != "unshare":
                self.commands[name] = ["unshare", "--mount", "sh", "-c", script, "sh", *self.commands[name]]

    def plan_contacts(self, rows):
        """rows holds (station, start, end, uplink_bps, downlink_bps), in seconds of cluster time from now. Returns time.time()."""
        origin = time.time()
        base = origin + self.clock_offset_s
        self.apply_plan([(station, "sat-001", base + start, base + end, up, down) for station, start, end, up, down in rows])
        return origin

    def open_pass(self):
        """Starts a long two-way pass, and waits for the delivery of a probe."""
        if not hasattr(self, "probe_server"):
            self.probe_server = RecordingServer(self, "sat-001", 8999)
        self.plan_contacts([("gs-01", 0, 3000, 2_000_000, 50_000_000)])
        stream_id = send_stream(self, b"probe", port=8999, priority="expedited")
        require_result(wait_until(lambda: get_stream(self, stream_id)["state"] == "delivered", 40), "the pass delivered nothing in 40 s")

    def close_pass(self):
        self.plan_contacts([("gs-01", 9000, 9600, 2_000_000, 50_000_000)])
        time.sleep(3)


def create_cluster(clock_offset_s=0, **options):
    cluster = MixedCluster(**options)
    cluster.clock_offset_s = clock_offset_s
    return cluster


def fade_station(cluster, station, start, end, loss=1.0):
    cluster.set_radio_conditions([{"station": station, "spacecraft": "sat-001", "start": format_time(start), "end": format_time(end), "loss": loss}])


def start_adapter(cluster, client, port, **settings):
    """Replaces the simulated radio of `client` by a `passvpn modem` with `settings`, which listens on `port` of radio-1."""
    name, radio_path, address = client + "-modem", cluster.commands["radio-1"][-1], f"{cluster.addresses['radio-1']}:{port}"
    radio_config, path = json.load(open(radio_path)), f"{os.path.dirname(radio_path)}/{name}.json"
    with open(path, "w") as file:
        json.dump({key: radio_config[key] for key in ("version", "name", "ca_file", "certificate_file", "private_key_file")}
                  | {"data_dir": f"{cluster.directory}/{name}", "listen_address": address, "client": client} | settings, file)
    cluster.namespaces[name], cluster.commands[name] = cluster.namespaces["radio-1"], [PASSVPN, "modem", "--config", path]
    cluster.start_node(name)
    edit_config(cluster, client, lambda config: config["peers"].update({"radio-1": address}))
    restart_node(cluster, client, signal.SIGTERM)


def build_release(directory):
    repository = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../..")
    archive = subprocess.run(["git", "-C", repository, "archive", "73b1aa6"], stdout=subprocess.PIPE, check=True).stdout
    subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
    subprocess.run(["go", "build", "-o", "passvpn", "./cmd/passvpn"], cwd=directory, check=True)
    return directory + "/passvpn"
