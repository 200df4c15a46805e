"""A payload writes 1.5 MB, sees all of it acknowledged, and aborts. A tool reads it at 25 kB/s through the SOCKS5 proxy of `connect`.

Expected: the tool gets every saved byte and then a RST, or `stream read` has the rest. No fault is injected.
--control: the tool reads at the same rate through `connect --tun`.
"""
import fcntl

from harness import *

CONTENT = os.urandom(1_500_000)


def main():
    with Cluster([("gs-01", "sat-001", 0, 600, 2_000_000, 50_000_000)]) as cluster:
        def serve_download(connection):
            connection.recv(4096)
            connection.sendall(CONTENT)
            wait_until(lambda: fcntl.ioctl(connection, 0x5411, b"\0" * 4) == b"\0" * 4, 30)  # SIOCOUTQ
            abort_socket(connection)

        serve_tcp(socket.socket(), (PAYLOAD_ADDRESS, 8001), serve_download)
        connection = (cluster.start_tun_device() if IS_CONTROL else cluster.start_proxy_device()).dial_tcp(8001)
        connection.sendall(b"download\n")
        data, end = b"", "FIN"
        try:
            while chunk := connection.recv(2500):
                data += chunk
                time.sleep(len(chunk) / 25_000)
        except ConnectionResetError:
            end = "RST"
        stream = cluster.list_streams()[0]
        remainder = cluster.run_passvpn("stream", "read", stream["stream_id"], "--no-wait", "--offset", str(len(data)))
        print(stream, [(event["kind"], event.get("reason")) for event in cluster.list_events()], remainder.stderr.decode(), sep="\n")
        return data + remainder.stdout != CONTENT, (f"the tool got {len(data)} of {len(CONTENT)} saved bytes and a {end}; `stream read` gave "
                                                    f"{len(remainder.stdout)} more; reply_delivered_bytes is {stream['reply_delivered_bytes']}")


run_main(main)
