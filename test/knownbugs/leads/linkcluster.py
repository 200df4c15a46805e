"""Starts a multi-process cluster with `passvpn up`, and drives it through its documented interfaces."""
import datetime
import http.client
import json
import os
import random
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback

PASSVPN = os.environ.get("PASSVPN", "passvpn")
SINK_PORT = 9000
HEADER = struct.Struct(">QQ")  # stream tag, reply length in bytes


class SetupError(Exception):
    pass


def generate_bytes(seed, byte_count):
    return random.Random(seed).randbytes(byte_count)


def build_request(tag, byte_count, reply_bytes=0):
    return HEADER.pack(tag, reply_bytes) + generate_bytes(tag, max(byte_count - HEADER.size, 0))


class Sink:
    """TCP server behind the payload's SINK_PORT. It records each connection, and sends the reply that the header requests."""

    def __init__(self):
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
        self.port = self.listener.getsockname()[1]
        self.connections = []
        self.read_enabled = threading.Event()
        self.read_enabled.set()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            try:
                connection, _ = self.listener.accept()
            except OSError:
                return
            record = {"tag": None, "data": bytearray(), "end": None, "accepted_at": time.time(), "last_byte_at": None}
            self.connections.append(record)
            threading.Thread(target=self.serve_connection, args=(connection, record), daemon=True).start()

    def serve_connection(self, connection, record):
        def send_reply(tag, reply_bytes):
            try:
                connection.sendall(generate_bytes(-tag - 1 << 1, reply_bytes))
            except OSError:
                record["is_reply_reset"] = True

        writer = None
        try:
            while self.read_enabled.wait() and (data := connection.recv(1 << 18)):
                record["data"] += data
                record["last_byte_at"] = time.time()
                if writer is None and len(record["data"]) >= HEADER.size:
                    record["tag"], reply_bytes = HEADER.unpack_from(record["data"])
                    writer = threading.Thread(target=send_reply, args=(record["tag"], min(reply_bytes, 1 << 28)), daemon=True)
                    writer.start()
            record["end"] = "fin"
        except OSError:
            record["end"] = "reset"
        record["ended_at"] = time.time()
        if writer:
            writer.join()
        connection.close()

    def list_connections(self, tag):
        return [record for record in self.connections if record["tag"] == tag]

    def count_bytes(self, tag=None):
        return sum(len(record["data"]) for record in self.connections if tag is None or record["tag"] == tag)


def build_reply(tag, reply_bytes):
    return generate_bytes(-tag - 1 << 1, reply_bytes)


class Cluster:
    """contacts: (station, spacecraft, start_s, end_s, uplink_bps, downlink_bps). radio: rows of radio.csv."""

    def __init__(self, contacts, radio=(), scenario=None):
        self.directory = tempfile.mkdtemp(prefix="pv")
        self.contacts, self.radio, self.scenario = contacts, radio, {"duration_s": max(row[3] for row in contacts), "gateways": 3, **(scenario or {})}
        self.sink, self.children, self.launcher, self.nodes = Sink(), [], None, {}

    def __enter__(self):
        try:
            self.start_cluster()
        except BaseException:
            self.__exit__()
            raise
        return self

    def start_cluster(self):
        workload = os.path.join(self.directory, "workload")
        os.mkdir(workload)
        json.dump(self.scenario, open(workload + "/scenario.json", "w"))
        for name, header, rows in (("contacts", "uplink_bps,downlink_bps", self.contacts), ("radio", "delay_ms,loss,burst_frames", self.radio)):
            with open(f"{workload}/{name}.csv", "w") as file:
                file.write(f"station,spacecraft,start_s,end_s,{header}\n" + "".join(",".join(map(str, row)) + "\n" for row in rows))
        self.data_directory = self.directory + "/c"
        command = [PASSVPN, "up", "--workload", workload, "--data-dir", self.data_directory]
        for spacecraft in sorted({row[1] for row in self.contacts}):
            command += ["--forward", f"{spacecraft}:{SINK_PORT}=127.0.0.1:{self.sink.port}"]
        self.launcher = subprocess.Popen(command, stdout=open(self.directory + "/up.log", "w"), stderr=subprocess.STDOUT)
        for _ in range(600):
            if os.path.exists(self.data_directory + "/cluster.json") or self.launcher.poll() is not None:
                break
            time.sleep(0.1)
        if not os.path.exists(self.data_directory + "/cluster.json"):
            raise SetupError("passvpn up did not become ready: " + open(self.directory + "/up.log").read()[-500:])
        self.description = json.load(open(self.data_directory + "/cluster.json"))
        self.start_time = datetime.datetime.fromisoformat(self.description["start_time"]).timestamp()
        self.nodes = {node["name"]: node for node in self.description["nodes"]}
        self.profiles = {role: json.load(open(self.description[role + "_profile"])) for role in ("engineer", "operator")}
        self.tls_context = ssl.create_default_context(cadata=self.profiles["engineer"]["ca_certificate"])
        self.tls_context.check_hostname = False

    def __exit__(self, *_):
        for name, node in self.nodes.items():
            if node.get("is_paused"):
                self.resume_node(name)
        for child in self.children:
            child.kill()
            child.wait()
        if self.launcher:
            self.launcher.terminate()
            try:
                self.launcher.wait(30)
            except subprocess.TimeoutExpired:
                self.launcher.kill()
        self.sink.listener.close()
        if os.environ.get("LOG_DIRECTORY"):
            shutil.copytree(self.data_directory + "/logs", os.environ["LOG_DIRECTORY"], dirs_exist_ok=True)
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_time(self):
        return time.time() - self.start_time

    def sleep_until(self, second):
        time.sleep(max(second - self.get_time(), 0))

    def log_message(self, *parts):
        print(f"[{self.get_time():6.1f}]", *parts, flush=True)

    def format_time(self, second):
        return datetime.datetime.fromtimestamp(self.start_time + second, datetime.timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")

    def parse_time(self, text):
        return datetime.datetime.fromisoformat(text).timestamp() - self.start_time

    def call_api(self, method, path, body=None, role="engineer", timeout=15):
        """Returns (status, decoded body) from the first gateway that answers without 503."""
        if isinstance(body, dict):
            body = json.dumps(body).encode()
        result = (0, {"message": "no gateway answered"})
        for gateway in self.profiles[role]["gateways"]:
            node = self.nodes[gateway["name"]]
            if node.get("is_paused") or node.get("is_partitioned"):
                continue
            connection = http.client.HTTPSConnection(gateway["api_url"].removeprefix("https://"), context=self.tls_context, timeout=timeout)
            try:
                connection.request(method, path, body, {"Authorization": "Bearer " + self.profiles[role]["token"]})
                response = connection.getresponse()
                data = response.read()
                result = (response.status, json.loads(data) if "json" in response.getheader("Content-Type", "") else data)
                if response.status != 503:
                    return result
            except (OSError, http.client.HTTPException) as error:
                result = (0, {"message": repr(error)})
            finally:
                connection.close()
        return result

    def send_stream(self, data, target="sat-001", port=SINK_PORT, is_final=True, **options):
        status, stream = self.call_api("POST", "/v1/streams", {"target": target, "port": port, **options})
        if status // 100 != 2:
            raise SetupError(f"open returned {status}: {stream}")
        status, saved = self.call_api("PUT", f"/v1/streams/{stream['stream_id']}/data?offset=0&final={str(is_final).lower()}", data, timeout=60)
        if status != 200:
            raise SetupError(f"upload returned {status}: {saved}")
        return stream["stream_id"]

    def get_stream(self, stream_id):
        return self.call_api("GET", "/v1/streams/" + stream_id)[1]

    def run_command(self, *arguments, role="operator", timeout=60):
        result = subprocess.run([PASSVPN, *arguments, "--profile", self.description[role + "_profile"]], capture_output=True, text=True, timeout=timeout, check=False)
        return result.returncode, result.stdout + result.stderr

    def apply_plan(self, rows, *flags):
        """rows are as in contacts, with an optional contact ID."""
        path = self.directory + "/plan.csv"
        with open(path, "w") as file:
            file.write("station,spacecraft,start,end,uplink_bps,downlink_bps,id\n")
            file.writelines(f"{row[0]},{row[1]},{self.format_time(row[2])},{self.format_time(row[3])},{row[4]},{row[5]},{row[6] if len(row) > 6 else ''}\n" for row in rows)
        exit_code, output = self.run_command("plan", "apply", path, *(flags or ["--force"]))
        if exit_code != 0:
            raise SetupError("plan apply failed: " + output)
        return output

    def write_radio_schedule(self, conditions=(), contacts=()):
        """Replaces the radio's schedule_file. Every tracked contact has carrier; conditions are rows of radio.csv."""
        def build_window(row):
            return {"station": row[0], "spacecraft": row[1], "start": self.format_time(row[2]), "end": self.format_time(row[3])}

        path = self.data_directory + "/config/radio-schedule.json"
        with open(path + ".new", "w") as file:
            json.dump({"version": 1, "is_tracked_visible": True,
                       "contacts": [{**build_window(row), "uplink_bps": row[4], "downlink_bps": row[5]} for row in contacts],
                       "conditions": [{**build_window(row), "delay_ms": row[4], "loss": row[5], "burst_frames": row[6]} for row in conditions]}, file)
        os.rename(path + ".new", path)

    def kill_node(self, name, signal_number=signal.SIGKILL):
        node = self.nodes[name]
        os.kill(node["pid"], signal_number)
        for _ in range(300):
            if node.get("child"):
                node["child"].poll()
            if not os.path.exists(f"/proc/{node['pid']}"):
                return
            time.sleep(0.05)

    def start_node(self, name, **settings):
        """A setting of None is removed from the node's configuration file."""
        node = self.nodes[name]
        if settings:
            config = {**json.load(open(node["command"][-1])), **settings}
            json.dump({key: value for key, value in config.items() if value is not None}, open(node["command"][-1], "w"))
        node["child"] = subprocess.Popen(node["command"], stdout=open(node["log_file"], "a"), stderr=subprocess.STDOUT)
        node["pid"], node["is_partitioned"] = node["child"].pid, False
        self.children.append(node["child"])

    def restart_node(self, name, **settings):
        self.kill_node(name)
        self.start_node(name, **settings)

    def pause_node(self, name):
        self.nodes[name]["is_paused"] = True
        os.kill(self.nodes[name]["pid"], signal.SIGSTOP)

    def resume_node(self, name):
        os.kill(self.nodes[name]["pid"], signal.SIGCONT)
        self.nodes[name]["is_paused"] = False

    def control_node(self, name, body):
        connection = http.client.HTTPConnection("localhost", timeout=10)
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.settimeout(10)
        connection.sock.connect(self.nodes[name]["control_socket"])
        connection.request("POST", "/v1/control", json.dumps(body))
        connection.getresponse().read()
        connection.close()

    def partition_node(self, name, is_inbound_blocked=True, is_outbound_blocked=True):
        self.nodes[name]["is_partitioned"] = is_inbound_blocked or is_outbound_blocked
        self.control_node(name, {"partition": {"is_inbound_blocked": is_inbound_blocked, "is_outbound_blocked": is_outbound_blocked}})

    def heal_node(self, name):
        self.partition_node(name, False, False)

    def request_socks(self, command, address, port):
        host, socks_port = self.description["socks_address"].split(":")
        connection = socket.create_connection((host, int(socks_port)), timeout=30)
        connection.sendall(b"\x05\x01\x00")
        connection.recv(2)
        connection.sendall(bytes([5, command, 0, 1]) + socket.inet_aton(address) + struct.pack(">H", port))
        reply = connection.recv(10, socket.MSG_WAITALL)
        if len(reply) < 10 or reply[1] != 0:
            raise OSError(f"SOCKS reply {reply!r}")
        return connection, (socket.inet_ntoa(reply[4:8]), struct.unpack(">H", reply[8:])[0])

    def get_payload_address(self, spacecraft):
        return next(entry["payload_address"] for entry in self.description["spacecraft"] if entry["name"] == spacecraft)

    def connect_socks(self, spacecraft="sat-001", port=SINK_PORT):
        return self.request_socks(1, self.get_payload_address(spacecraft), port)[0]


def find_free_port(kind=socket.SOCK_STREAM):
    with socket.socket(socket.AF_INET, kind) as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def run_script(check_promise):
    """check_promise(is_control) returns (is_broken, summary). The exit code is 1 if broken, 0 if not, and 2 after a set-up error."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_broken, summary = check_promise("--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print("SET-UP FAILED:", error)
        sys.exit(2)
    print(("BUG: " if is_broken else "OK: ") + summary)
    sys.exit(1 if is_broken else 0)
