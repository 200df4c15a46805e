"""Real servers on the payloads of a harness.Cluster, and real client tools through each access path."""
import contextlib
import fcntl
import hashlib
import json
import os
import signal
import sys
import time

from harness import *

NGINX_CONFIG = """user root; worker_processes 1; daemon off; pid {0}/nginx.pid; error_log {0}/nginx-error.log info;
events {{ worker_connections 768; }}
http {{ sendfile on; tcp_nopush on; access_log {0}/nginx-access.log; client_body_temp_path {0}/nginx-body;
  server {{ listen 80; root {0}/www; dav_methods PUT; client_max_body_size 0; }} }}
"""
SSHD_CONFIG = """HostKey {0}/host_key
AuthorizedKeysFile {0}/user_key.pub
PidFile none
StrictModes no
UsePAM yes
KbdInteractiveAuthentication no
LoginGraceTime 0
Subsystem sftp /usr/lib/openssh/sftp-server
"""
DELAY_RELAY = """
import collections, contextlib, os, select, sys, time
delay_s, first, second, queue = float(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]), collections.deque()
while os.getppid() != 1:
    for source in select.select([first, second], [], [], max(0, queue[0][0] - time.monotonic()) if queue else 1)[0]:
        with contextlib.suppress(OSError):
            for _ in range(64):
                packet = os.read(source, 2000)
                if packet[0] == 0x45 and packet[9] == 17:  # NAT before software segmentation leaves a wrong UDP checksum.
                    packet = packet[:26] + bytes(2) + packet[28:]
                queue.append((time.monotonic() + delay_s, first + second - source, packet))
    while queue and queue[0][0] <= time.monotonic():
        with contextlib.suppress(OSError):
            os.write(*queue.popleft()[1:])
"""


def hash_file(path):
    try:
        with open(path, "rb") as file:
            return hashlib.file_digest(file, "sha256").hexdigest()
    except OSError as error:
        return f"unreadable: {error.strerror}"


def write_random_file(path, size):
    with open(path, "wb") as file:
        file.write(os.urandom(size))
    return hash_file(path)


class Workbench(Cluster):
    def __exit__(self, *arguments):
        # Every process in this script's private network namespaces is a descendant of this script.
        namespaces = {os.stat("/proc/thread-self/ns/net").st_ino, *getattr(self, "device_namespaces", [])}
        for process in self.processes:
            with contextlib.suppress(ProcessLookupError):
                process.send_signal(signal.SIGCONT)
        super().__exit__(*arguments)
        for entry in os.listdir("/proc"):
            with contextlib.suppress(OSError, ValueError):
                if int(entry) != os.getpid() and os.stat(f"/proc/{entry}/ns/net").st_ino in namespaces:
                    os.kill(int(entry), signal.SIGKILL)

    def move_interface(self, *arguments):
        device = super().move_interface(*arguments)
        self.device_namespaces = [*getattr(self, "device_namespaces", []), os.fstat(device.namespace).st_ino]
        return device

    def get_address(self, index):
        return self.description["spacecraft"][index]["payload_address"]

    def get_environment(self):
        return {"PATH": os.environ["PATH"], "PASSVPN": PASSVPN, "PASSVPN_PROFILE": self.description["engineer_profile"], "HOME": self.directory,
                "GIT_AUTHOR_NAME": "a", "GIT_AUTHOR_EMAIL": "a@example.com", "GIT_COMMITTER_NAME": "a", "GIT_COMMITTER_EMAIL": "a@example.com"}

    def start_shell(self, command_line, log_name, namespace=None, **options):
        with enter_namespace(namespace) if namespace else contextlib.nullcontext():
            return self.start_process(["bash", "-o", "pipefail", "-c", command_line], log_name, env=self.get_environment(), cwd=self.directory,
                                      start_new_session=True, **options)

    def read_log(self, log_name):
        with open(f"{self.directory}/{log_name}.log", errors="replace") as file:
            return file.read()

    def start_servers(self):
        directory = self.directory
        os.mkdir(f"{directory}/www")
        for name, template in (("nginx.conf", NGINX_CONFIG), ("sshd.conf", SSHD_CONFIG)):
            with open(f"{directory}/{name}", "w") as file:
                file.write(template.format(directory))
        run_command(f"ssh-keygen -q -t ed25519 -N '' -f {directory}/host_key && ssh-keygen -q -t ed25519 -N '' -f {directory}/user_key")
        self.start_process(["/usr/sbin/nginx", "-e", f"{directory}/nginx-error.log", "-c", f"{directory}/nginx.conf"], "nginx")
        for index in range(len(self.description["spacecraft"])):
            address = self.get_address(index)
            self.start_process(["/usr/sbin/sshd", "-D", "-e", "-f", f"{directory}/sshd.conf", "-o", f"ListenAddress {address}"], f"sshd{index}")
            self.start_process([sys.executable, "-c", "import runpy, socket; socket.getfqdn = str; runpy.run_module('http.server', run_name='__main__')",
                                "8000", "-b", address, "-d", f"{directory}/www"], f"http-server{index}")

    def start_agent(self, index, **settings):
        directory = f"{self.directory}/agent{index}"
        os.makedirs(f"{directory}/outbox", exist_ok=True)
        with open(f"{directory}.json", "w") as file:
            json.dump({"address": self.get_address(index), "directory": directory, **settings}, file)
        return self.start_process([PASSVPN, "agent", "--config", f"{directory}.json"], f"agent{index}")

    def write_ssh_config(self, name, text):
        with open(f"{self.directory}/{name}.conf", "w") as file:
            file.write(f"{text}\nHost *\n ServerAliveInterval 0\n IdentityFile {self.directory}/user_key\n IdentitiesOnly yes\n BatchMode yes\n"
                       " StrictHostKeyChecking no\n UserKnownHostsFile /dev/null\n")
        return f"{self.directory}/{name}.conf"

    def create_laptop(self, delay_s=0.015):
        """Returns a namespace that reaches the gateways over a delayed path, so that its API clients use UDP. It rewrites the profiles."""
        descriptors = []
        self.laptop = create_namespace()
        self.device_namespaces = [*getattr(self, "device_namespaces", []), os.fstat(self.laptop).st_ino]
        for namespace, address in ((open_current_namespace(), "192.168.77.1"), (self.laptop, "192.168.77.2")):
            with enter_namespace(namespace):
                descriptors.append(os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
                fcntl.ioctl(descriptors[-1], 0x400454CA, struct.pack("16sH", b"wan", 0x1001))
                run_command(f"ip address add {address}/24 dev wan && ip link set wan txqueuelen 5000 up")
        run_command("sysctl -qw net.ipv4.conf.wan.route_localnet=1 && nft add table ip nat")
        for hook in ("prerouting", "output"):
            run_command(f"nft 'add chain ip nat {hook} {{ type nat hook {hook} priority -100; }}; add rule ip nat {hook} ip daddr 192.168.77.1 dnat to 127.0.0.1'")
        run_command("nft 'add chain ip nat postrouting { type nat hook postrouting priority 100; }; add rule ip nat postrouting oifname wan snat to 192.168.77.1'")
        self.start_process([sys.executable, "-c", DELAY_RELAY, str(delay_s), *map(str, descriptors)], "relay", pass_fds=descriptors)
        for key in ("engineer_profile", "operator_profile"):
            self.description[key] = self.rewrite_profile(self.description[key])
        return self.laptop

    def rewrite_profile(self, path):
        with open(path) as source, open(os.open(f"{path}.remote", os.O_WRONLY | os.O_CREAT, 0o600), "w") as output:
            output.write(source.read().replace("127.0.0.1", "192.168.77.1"))
        return f"{path}.remote"

    def add_profile(self):
        path = super().add_profile()
        return self.rewrite_profile(path) if hasattr(self, "laptop") else path

    def interrupt_laptop(self, duration_s, is_silent):
        """A silent outage drops packets. Otherwise the laptop has no address, and gets another one afterwards."""
        if is_silent:
            run_command("ip link set wan down")
            time.sleep(duration_s)
            run_command("ip link set wan up")
            return
        self.laptop_host = getattr(self, "laptop_host", 2) + 1
        with enter_namespace(self.laptop):
            run_command("ip address flush dev wan")
            time.sleep(duration_s)
            run_command(f"ip address add 192.168.77.{self.laptop_host}/24 dev wan")
