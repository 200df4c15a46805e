"""Replaces the simulated radio of some stations and one spacecraft with `passvpn modem` processes and a UDP relay."""
import json
import socket
import threading

from linkcluster import PASSVPN, find_free_port


class ModemLink:
    """A client in failed_receivers gets no frames. frames has the time and length of each client's transmissions."""

    def __init__(self, cluster, stations=("gs-01",), spacecraft="sat-001", **settings):
        self.failed_receivers, self.frames = set(), {client: [] for client in (*stations, spacecraft)}
        self.receive_ports = {client: find_free_port(socket.SOCK_DGRAM) for client in self.frames}
        radio_config = json.load(open(cluster.nodes["radio-1"]["command"][-1]))
        for client in self.frames:
            modem = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            modem.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
            modem.bind(("127.0.0.1", 0))
            name = client + "-modem"
            config = {**{key: radio_config[key] for key in ("version", "name", "ca_file", "certificate_file", "private_key_file")},
                      "data_dir": f"{cluster.directory}/{name}", "listen_address": f"127.0.0.1:{find_free_port()}", "client": client, "protocol": "udp",
                      "modem_address": f"127.0.0.1:{modem.getsockname()[1]}", "receive_address": f"127.0.0.1:{self.receive_ports[client]}", "frame_bytes": 1504, **settings}
            path = f"{cluster.directory}/{name}.json"
            json.dump(config, open(path, "w"))
            cluster.nodes[name] = {"command": [PASSVPN, "modem", "--config", path], "log_file": f"{cluster.data_directory}/logs/{name}.log"}
            cluster.start_node(name)
            peers = json.load(open(cluster.nodes[client]["command"][-1]))["peers"]
            cluster.restart_node(client, peers={**peers, "radio-1": config["listen_address"]})
            threading.Thread(target=self.relay_frames, args=(cluster, client, modem, stations if client == spacecraft else [spacecraft]), daemon=True).start()

    def relay_frames(self, cluster, client, modem, receivers):
        while frame := modem.recv(10_000):
            self.frames[client].append((cluster.get_time(), len(frame)))
            for receiver in receivers:
                if receiver not in self.failed_receivers:
                    modem.sendto(frame, ("127.0.0.1", self.receive_ports[receiver]))
