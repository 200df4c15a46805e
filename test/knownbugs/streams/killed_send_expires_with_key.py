"""Usage: killed_send_expires_with_key.py [--control]. It needs root.

In a pass, `send --idempotency-key` is killed between its open and its upload.
A repeat after the lifetime of 8 s (--control: at once) must deliver the content once.
"""
import queue

from netcluster import *

CONTENT = b"command"


class DelayingProxy:
    """Forwards port 7444 of each gateway to its API, with delay_s each way. profile_path is a1's profile with those ports."""

    def __init__(self, cluster, delay_s):
        self.cluster, self.delay_s, self.profile_path = cluster, delay_s, cluster.directory + "/delayed.json"
        with open(self.profile_path, "w") as file:
            file.write(json.dumps(cluster.profiles["a1"]).replace(":7443", ":7444"))
        os.chmod(self.profile_path, 0o600)
        for name in cluster.gateways:
            start_thread(self.accept_connections, name, cluster.listen_tcp(name, 7444))

    def accept_connections(self, name, listener):
        while True:
            client, server = listener.accept()[0], self.cluster.core.create_socket()
            if server.connect_ex((self.cluster.addresses[name], 7443)):
                reset_connection(client)
                continue
            for source, destination in (client, server), (server, client):
                destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                chunks = queue.Queue()
                start_thread(self.read_chunks, source, chunks)
                start_thread(self.write_chunks, destination, chunks)

    def read_chunks(self, source, chunks):
        with contextlib.suppress(OSError):
            while chunk := source.recv(65536):
                chunks.put((time.time() + self.delay_s, chunk))
        chunks.put(None)

    def write_chunks(self, destination, chunks):
        with contextlib.suppress(OSError):
            while entry := chunks.get():
                sleep_until(entry[0])
                destination.sendall(entry[1])
            destination.shutdown(socket.SHUT_RDWR)


def reproduce_bug(is_control):
    with Cluster(station_count=1, shard_count=1) as cluster:
        server, proxy = RecordingServer(cluster, "sat-001", 9000), DelayingProxy(cluster, 0.3)
        start_pass(cluster, 20_000_000)
        content_path = cluster.directory + "/command"
        with open(content_path, "wb") as file:
            file.write(CONTENT)
        arguments = ["send", "sat-001:9000", content_path, "--lifetime", "8s", "--wait", "--idempotency-key", "key"]
        probe_ids = {stream["stream_id"] for stream in list_streams(cluster)}
        client = cluster.core.start_process([PASSVPN, *arguments], env=cluster.environment | {"PASSVPN_PROFILE": proxy.profile_path},
                                            stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        cluster.clients.append(client)
        stream_id = require_result(wait_until(lambda: {stream["stream_id"] for stream in list_streams(cluster)} - probe_ids, 20, 0.002), "send opened no stream in 20 s").pop()
        client.kill()
        client.wait()
        time.sleep(1 if is_control else 12)
        require_result(not any(stream["saved_bytes"] for stream in list_streams(cluster) if stream["stream_id"] == stream_id), f"the upload of {stream_id} preceded SIGKILL")
        result = cluster.run_command("a1", *arguments)
        received = [bytes(entry["data"]) for entry in server.connections if entry["data"]]
        return result[0] != 0 or received != [CONTENT], f"the repeat returned {result}; the payload received {received}"


run_reproduction(reproduce_bug)
