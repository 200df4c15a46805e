"""Runs a `passvpn cluster init` deployment of $PASSVPN, with every node and device in its own network namespace. Needs root and iproute2."""
import contextlib
import glob
import http.client
import json
import os
import shutil
import socket
import ssl
import subprocess
import tempfile

from harness.network import Namespace
from harness.script import SetupError, format_time, require_result, wait_until

PASSVPN = os.environ.get("PASSVPN", "passvpn")
SHARD_COUNT = 3


class Cluster:
    """engineers maps each account to its customer. Every customer has one payload on every spacecraft."""

    def __init__(self, gateway_count=3, station_count=2, spacecraft_count=1, engineers=None, gateway_settings=None, spacecraft_settings=None):
        self.gateway_settings, self.spacecraft_settings = gateway_settings or {}, spacecraft_settings or {}
        self.engineers = engineers or {"a1": "alpha"}
        self.customers = sorted(set(self.engineers.values()))
        self.gateways = [f"gateway-{index + 1}" for index in range(gateway_count)]
        self.stations = [f"gs-{index + 1:02}" for index in range(station_count)]
        self.spacecraft = [f"sat-{index + 1:03}" for index in range(spacecraft_count)]
        self.directory = tempfile.mkdtemp(prefix="pv")
        self.processes, self.commands, self.namespaces, self.addresses = {}, {}, {}, {}
        self.profiles, self.profile_paths, self.payload_addresses, self.tun_names = {}, {}, {}, {}
        self.clients = []
        self.environment = {key: value for key, value in os.environ.items() if "proxy" not in key.lower()} | {"GOMAXPROCS": "3", "PASSVPN_STATE_DIR": self.directory + "/state"}

    def __enter__(self):
        try:
            self.start_cluster()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.commands = {}
        for process in list(self.processes.values()) + self.clients:
            process.kill()
            process.wait()
        if os.environ.get("LOG_DIRECTORY"):
            shutil.copytree(self.directory + "/logs", os.environ["LOG_DIRECTORY"], dirs_exist_ok=True)
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_cluster(self):
        os.mkdir(self.directory + "/logs")
        self.core = Namespace()
        self.core.run_shell("ip link add br0 type bridge; ip address add 192.0.2.1/24 dev br0; ip link set br0 address 02:00:00:00:00:01 up")
        for name in self.gateways + self.stations + self.spacecraft + ["radio-1"] + list(self.engineers):
            self.add_machine(name)
        fleet = {
            "version": 1, "data_root": self.directory + "/data", "counter_root": self.directory + "/counters", "shard_count": SHARD_COUNT,
            "gateways": [{"name": name, "host": self.addresses[name]} for name in self.gateways],
            "radios": [{"name": "radio-1", "address": self.addresses["radio-1"] + ":7401", "is_simulated": True}],
            "stations": [{"name": name, "antenna_count": 0} for name in self.stations],
            "customers": [{"name": name} for name in self.customers],
            "spacecraft": [{"name": name, "customers": self.customers} | self.spacecraft_settings for name in self.spacecraft],
            "accounts": [{"name": name, "customer": customer, "devices": ["laptop"]} for name, customer in self.engineers.items()],
        }
        json.dump(fleet, open(self.directory + "/fleet.json", "w"))
        result = subprocess.run([PASSVPN, "cluster", "init", "fleet.json"], cwd=self.directory, capture_output=True, text=True, check=False)
        if result.returncode:
            raise SetupError(result.stderr)
        for name in list(self.engineers) + ["operator"]:
            self.profile_paths[name] = glob.glob(f"{self.directory}/deployment/profiles/{name}.*json")[0]
            self.profiles[name] = json.load(open(self.profile_paths[name]))
        self.tls_context = ssl.create_default_context(cadata=self.profiles["operator"]["ca_certificate"])
        for role, names in ("radio", ["radio-1"]), ("gateway", self.gateways), ("station", self.stations), ("spacecraft", self.spacecraft):
            for name in names:
                path = self.install_node(name)
                config = json.load(open(path))
                if role == "gateway":
                    config.update(self.gateway_settings)
                if role == "radio":
                    self.schedule_path = os.path.join(os.path.dirname(path), config["schedule_file"])
                    config["record_file"] = self.directory + "/logs/radio.jsonl"
                if role == "spacecraft":
                    os.makedirs(f"{self.directory}/counters/{name}", exist_ok=True)
                    for customer, payload in zip(self.customers, config["payloads"]):
                        tun_name = self.tun_names[name, customer] = payload["tun_name"]
                        self.payload_addresses[name, customer] = payload["address"]
                        routes = "".join(f"; ip route add {self.get_device_address(engineer)} dev {tun_name} src {payload['address']}"
                                         for engineer in self.engineers if self.engineers[engineer] == customer)
                        self.namespaces[name].run_shell(f"ip tuntap add {tun_name} mode tun; ip address add {payload['address']} dev {tun_name}; ip link set {tun_name} up" + routes)
                json.dump(config, open(path, "w"))
                self.commands[name] = [PASSVPN, role, "--config", path]
                self.start_node(name)
        if not wait_until(lambda: all(self.call_api("operator", "GET", "health", gateway=name)[0] == 200 for name in self.gateways), 30):
            raise SetupError("the gateways are not healthy after 30 s")

    def add_machine(self, name):
        """Creates the namespace of `name`, on the bridge."""
        index = len(self.addresses)
        namespace = self.namespaces[name] = Namespace()
        self.addresses[name] = f"192.0.2.{index + 11}"
        self.core.run_shell(f"ip link add v{index} type veth peer name eth0 netns {namespace.path}; ip link set v{index} master br0 up")
        namespace.run_shell(f"ip address add {self.addresses[name]}/24 dev eth0; ip link set eth0 up")

    def install_node(self, name):
        """Copies a node's directory from the deployment, as docs/operators.md describes. Returns the path of its configuration."""
        return shutil.copytree(f"{self.directory}/deployment/nodes/{name}", f"{self.directory}/etc/{name}", dirs_exist_ok=True) + "/config.json"

    def get_device_address(self, engineer):
        return self.profiles[engineer]["device_address"]

    def start_node(self, name):
        with open(f"{self.directory}/logs/{name}.log", "ab") as log:
            self.processes[name] = self.namespaces[name].start_process(self.commands[name], stdout=log, stderr=log, env=self.environment, start_new_session=True)

    def start_command(self, account, *arguments, **options):
        options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE} | options
        process = self.core.start_process([PASSVPN, *map(str, arguments)], env=self.environment | {"PASSVPN_PROFILE": self.profile_paths[account]}, cwd=self.directory, **options)
        self.clients.append(process)
        return process

    def run_command(self, account, *arguments, data=b"", timeout_s=60):
        process = self.start_command(account, *arguments)
        try:
            output, errors = process.communicate(data, timeout_s)
        except subprocess.TimeoutExpired:
            process.kill()
            output, errors = process.communicate()
        return process.returncode, output, errors.decode(errors="replace")

    def apply_plan(self, contacts):
        """contacts holds (station, spacecraft, start, end, uplink_bps, downlink_bps), with times as in time.time()."""
        path = self.directory + "/plan.csv"
        with open(path, "w") as file:
            file.write("station,spacecraft,start,end,uplink_bps,downlink_bps\n")
            file.writelines(f"{station},{spacecraft},{format_time(start)},{format_time(end)},{uplink_bps},{downlink_bps}\n" for station, spacecraft, start, end, uplink_bps, downlink_bps in contacts)
        require_command(self, "plan", "apply", path, "--force")

    def set_radio_conditions(self, conditions):
        json.dump(json.load(open(self.schedule_path)) | {"conditions": conditions}, open(self.schedule_path + ".new", "w"))
        os.rename(self.schedule_path + ".new", self.schedule_path)

    def connect_api(self, gateway, timeout_s):
        with self.core.create_socket() as raw:
            raw.settimeout(min(timeout_s, 2))
            raw.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            raw.connect((self.addresses[gateway], 7443))
            connection = http.client.HTTPConnection(gateway)
            connection.sock = self.tls_context.wrap_socket(raw, server_hostname=gateway)
        connection.sock.settimeout(timeout_s)
        connection.auto_open = False
        return connection

    def call_api(self, account, method, path, body=None, gateway=None, timeout_s=10):
        """Returns (status, body). Status -1 means that nothing was sent, and 0 that the connection broke; the body is then what had arrived."""
        try:
            connection = self.connect_api(gateway or self.gateways[0], timeout_s)
        except OSError:
            return -1, b""
        data = b""
        try:
            with contextlib.suppress(BrokenPipeError, ConnectionResetError, ssl.SSLEOFError):
                connection.request(method, path if path[0] == "/" else "/v1/" + path, json.dumps(body) if isinstance(body, dict) else body,
                                   {"Authorization": "Bearer " + self.profiles[account]["token"]})
            response = connection.getresponse()
            while chunk := response.read1(65536):
                data += chunk
            return response.status, json.loads(data) if "application/json" in response.getheader("Content-Type", "") else data
        except (OSError, http.client.HTTPException, ValueError):
            return 0, data
        finally:
            connection.close()

    def listen_tcp(self, name, port, backlog=512):
        listener = self.namespaces[name].create_socket()
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        listener.bind(("0.0.0.0", port))
        listener.listen(backlog)
        return listener


def require_command(cluster, *arguments):
    code, _, errors = cluster.run_command("operator", *arguments)
    require_result(code == 0, f"{arguments} exited with {code}: {errors}")
