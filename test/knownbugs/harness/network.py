"""Anonymous network namespaces, which end with this process, and the servers in them."""
import contextlib
import ctypes
import os
import socket
import subprocess
import time

from harness.script import SetupError, start_thread

CLONE_NEWNET = 0x40000000
libc = ctypes.CDLL(None, use_errno=True)


class Namespace:
    def __init__(self):
        previous = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        if libc.unshare(CLONE_NEWNET):
            raise SetupError("unshare: " + os.strerror(ctypes.get_errno()))
        self.descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        libc.setns(previous, CLONE_NEWNET)
        os.close(previous)
        self.path = f"/proc/{os.getpid()}/fd/{self.descriptor}"
        self.run_shell("ip link set lo up")

    @contextlib.contextmanager
    def enter_namespace(self):
        previous = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        try:
            if libc.setns(self.descriptor, CLONE_NEWNET):
                raise SetupError("setns: " + os.strerror(ctypes.get_errno()))
            yield
        finally:
            libc.setns(previous, CLONE_NEWNET)
            os.close(previous)

    def run_shell(self, script):
        with self.enter_namespace():
            result = subprocess.run(["sh", "-ec", script], capture_output=True, text=True, check=False)
        if result.returncode:
            raise SetupError(f"{script}: {result.stderr}")
        return result.stdout

    def start_process(self, command, **options):
        with self.enter_namespace():
            return subprocess.Popen(command, **options)

    def create_socket(self, kind=socket.SOCK_STREAM, protocol=0):
        with self.enter_namespace():
            return socket.socket(socket.AF_INET, kind, protocol)


class RecordingServer:
    """Accepts on `port` in the namespace of `name`. Each entry of `connections` has accepted_at, data, and end (fin, rst or None)."""

    def __init__(self, cluster, name, port, reply=b""):
        self.connections, self.reply, self.listener = [], reply, cluster.listen_tcp(name, port)
        start_thread(self.accept_connections)

    def accept_connections(self):
        for _ in range(100_000):
            connection, _ = self.listener.accept()
            self.connections.append({"accepted_at": time.time(), "data": b"", "end": None})
            start_thread(self.read_connection, connection, self.connections[-1])

    def read_connection(self, connection, entry):
        try:
            while chunk := connection.recv(65536):
                entry["data"] += chunk
            entry["end"], entry["ended_at"] = "fin", time.time()
            connection.sendall(self.reply)
        except OSError:
            entry["end"] = entry["end"] or "rst"
        connection.close()
