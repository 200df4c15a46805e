"""A deployment with one network namespace for each gateway, keepalived, and clients behind routers.

keepalived.conf is an unchanged copy of deploy/keepalived.conf; KEEPALIVED_CONF names another.
Stock clients need wireguard-go in WIREGUARD_GO.
"""
import contextlib
import ctypes
import fcntl
import json
import os
import signal
import socket
import struct
import subprocess
import sys
import threading
import time

from deployment import *

CLONE_NEWNET, TUNSETIFF, TAP_FLAGS = 0x40000000, 0x400454CA, 0x1002
DIRECTORY = os.path.dirname(os.path.abspath(__file__))
LIBC = ctypes.CDLL(None, use_errno=True)
FLOATING_ADDRESS, PAYLOAD_ADDRESS = "192.0.2.10", "10.128.1.2"


def run_shell(command):
    result = subprocess.run(["sh", "-ec", command], capture_output=True, text=True, timeout=30, check=False)
    require(result.returncode == 0, f"{command}: {result.stderr}")
    return result.stdout


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def serve_payload(port, handler):
    listener = socket.create_server((PAYLOAD_ADDRESS, port), backlog=1024)

    def serve_connection(connection):
        with connection, contextlib.suppress(OSError):
            handler(connection)

    def accept_connections():
        while True:
            start_thread(serve_connection, listener.accept()[0])

    start_thread(accept_connections)


class Namespace:
    def __init__(self):
        previous = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        require(LIBC.unshare(CLONE_NEWNET) == 0, "unshare failed")
        self.descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        self.path = f"/proc/{os.getpid()}/fd/{self.descriptor}"
        run_shell("ip link set lo up")
        LIBC.setns(previous, CLONE_NEWNET)
        os.close(previous)

    @contextlib.contextmanager
    def enter_namespace(self):
        previous = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        require(LIBC.setns(self.descriptor, CLONE_NEWNET) == 0, "setns failed")
        try:
            yield
        finally:
            LIBC.setns(previous, CLONE_NEWNET)
            os.close(previous)

    def run_shell(self, command):
        with self.enter_namespace():
            return run_shell(command)

    def dial_tcp(self, address, timeout_s=None):
        with self.enter_namespace():
            return socket.create_connection(address, timeout_s)


class ClientHost(Namespace):
    """An engineer's machine with its own router and profile."""

    def __init__(self, site, name, has_nat):
        super().__init__()
        site.client_count += 1
        self.site, self.name, index = site, name, site.client_count
        self.router = site.add_machine(f"router{index}", f"192.0.2.{100 + index}")
        self.public_index = 100 + index
        self.add_link(float(os.environ.get("DELAY_S", "0")))
        self.router.run_shell(f"ip address add 192.168.{index}.1/24 dev lan0; ip link set lan0 up; sysctl -qw net.ipv4.ip_forward=1")
        self.run_shell(f"ip address add 192.168.{index}.2/24 dev eth0; ip link set eth0 up; ip route add default via 192.168.{index}.1")
        for machine in site.machines.values():
            machine.run_shell(f"ip route add 192.168.{index}.0/24 via 192.0.2.{100 + index}")
        if has_nat:
            self.enable_nat()
        self.profile = site.deployment.get_path(name + ".json")
        site.deployment.run_command("fleet", "device", "add", name, "alice", self.profile)
        with open(self.profile) as file:
            self.address = json.load(file)["device_address"]
        self.interface = f"cl{os.getpid()}w{index}"

    def add_link(self, delay_s):
        if not delay_s:
            self.router.run_shell(f"ip link add lan0 type veth peer name eth0 netns {self.path}")
            return
        descriptors = []
        for namespace, name in ((self.router, b"lan0"), (self, b"eth0")):
            with namespace.enter_namespace():
                descriptors.append(os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
                fcntl.ioctl(descriptors[-1], TUNSETIFF, struct.pack("16sH22x", name, TAP_FLAGS))
        self.site.start_helper("delay-" + self.name, sys.executable, os.path.join(DIRECTORY, "delayline.py"), *map(str, descriptors),
                               str(delay_s), "0", os.environ.get("LOSS", "0"), pass_fds=descriptors)

    def change_public_address(self):
        self.public_index += 30 if self.public_index < 200 else -90
        self.router.run_shell(f"ip address flush dev eth0; ip address add 192.0.2.{self.public_index}/24 dev eth0")

    def enable_nat(self):
        self.router.run_shell("""nft 'add table ip nat; add chain ip nat post { type nat hook postrouting priority 100; };
            add rule ip nat post oifname eth0 masquerade random; add chain ip nat inbound { type filter hook forward priority 0; };
            add rule ip nat inbound iifname eth0 ct state new drop; add chain ip nat local { type filter hook input priority 0; };
            add rule ip nat local iifname eth0 ct state new drop'""")

    def set_offline(self, is_offline):
        self.router.run_shell(f"sysctl -qw net.ipv4.ip_forward={int(not is_offline)}")

    def start_stock_client(self):
        """Does what wg-quick does with the file that passvpn wrote."""
        deployment = self.site.deployment
        with self.enter_namespace():
            self.site.start_helper(self.name, os.environ["WIREGUARD_GO"], "-f", self.interface)
        require(wait_until(lambda: os.path.exists(f"/var/run/wireguard/{self.interface}.sock"), 10, 0.02), "wireguard-go did not start")
        lines = deployment.run_command("profile", "wireguard", profile=self.profile).stdout.splitlines(True)
        deployment.write_file("stripped.conf", "".join(line for line in lines if not line.startswith(("Address", "MTU", "DNS"))).encode())
        self.run_shell(f"wg setconf {self.interface} {deployment.get_path('stripped.conf')}; ip address add {self.address}/32 dev {self.interface};"
                       f"ip link set {self.interface} mtu 1420 up; ip route add 10.128.0.0/12 dev {self.interface}")

    def get_endpoint(self):
        return self.run_shell(f"wg show {self.interface} endpoints").split()[1]

    def start_connect(self, *flags):
        deployment = self.site.deployment
        with self.enter_namespace():
            deployment.start_process(self.name, "connect", *flags, profile=self.profile)
        require(wait_until(lambda: "using" in deployment.read_log(self.name), 20), "connect selected no gateway")


class Site:
    def __init__(self, deployment, **settings):
        self.deployment, self.settings, self.helpers, self.client_count = deployment, settings, {}, 0

    def __enter__(self):
        try:
            self.start_nodes()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.helpers.values():
            process.send_signal(signal.SIGCONT)
            process.terminate()
        for process in self.helpers.values():
            process.wait(20)

    def start_nodes(self):
        deployment = self.deployment
        run_shell("ip link add name br0 type bridge; ip address add 192.0.2.1/24 dev br0; ip link set br0 up")
        self.hosts = {f"gateway-{index}": f"192.0.2.{10 + index}" for index in (1, 2, 3)}
        self.machines = {name: self.add_machine(name, host) for name, host in self.hosts.items()}
        deployment.initialize(gateways=[{"name": name, "host": host} for name, host in self.hosts.items()],
                              floating_address=FLOATING_ADDRESS + ":51820", **self.settings)
        for name in deployment.gateways:
            deployment.install_node(name)
            self.start_gateway(name)
            self.start_keepalived(name)
        for name in ["radio-1"] + deployment.stations + deployment.spacecraft:
            deployment.install_node(name)
            deployment.start_node(name)
        require(deployment.wait_for_access(), "the cluster did not start")
        require(wait_until(self.list_holders, 30), "no gateway holds the floating address")
        time.sleep(4)

    def add_machine(self, name, address):
        machine = Namespace()
        run_shell(f"ip link add {name} type veth peer name eth0 netns {machine.path}; ip link set {name} master br0 up")
        machine.run_shell(f"ip address add {address}/24 dev eth0; ip link set eth0 up")
        return machine

    def start_helper(self, name, *command, **options):
        with open(self.deployment.get_path(name + ".log"), "ab") as output:
            self.helpers[name] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True, **options)

    def start_gateway(self, name):
        with self.machines[name].enter_namespace():
            self.deployment.start_node(name)

    def start_keepalived(self, name):
        with open(os.environ.get("KEEPALIVED_CONF", os.path.join(DIRECTORY, "keepalived.conf"))) as file:
            text = file.read().replace("/etc/passvpn/gateway-1", self.deployment.get_path("etc", name)).replace("script_user passvpn", "script_user root")
        prefix = self.deployment.get_path("keepalived-" + name)
        self.deployment.write_file(prefix + ".conf", text.encode())
        with self.machines[name].enter_namespace():
            self.start_helper("keepalived-" + name, "keepalived", "-nlGP", "-f", prefix + ".conf", "-p", prefix + ".pid", "-r", prefix + "-vrrp.pid")

    def list_holders(self):
        return [name for name, machine in self.machines.items() if FLOATING_ADDRESS + "/" in machine.run_shell("ip -o address")]
