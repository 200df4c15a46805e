"""`stream read --release` exits 1 and frees nothing for a tunnel stream whose client has gone (K5, K33).

--control sends the same request with `send`.
"""
from harness import *

REQUEST = b"GET /imagery/a?size=3000000 HTTP/1.0\r\n\r\n"


def check_release():
    with Cluster([("gs-01", "sat-001", 8, 600, 2_000_000, 50_000_000)]) as cluster:
        engineer = cluster.engineer
        list_streams = lambda: engineer.require_api("GET", "streams")["streams"]
        if IS_CONTROL:
            engineer.run_json("send", "sat-001:80", stdin=REQUEST)
        else:
            host, port = cluster.description["socks_address"].split(":")
            with socket.create_connection((host, int(port)), 20) as client:
                for message in b"\5\1\0", b"\5\1\0\3\7sat-001\0\x50":
                    client.sendall(message)
                    client.recv(64)
                client.sendall(REQUEST)
                wait_until(lambda: list_streams()[0]["saved_bytes"], 10, "the request is saved")
                client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        wait_until(lambda: list_streams()[0]["is_reply_complete"], 60, "the reply is saved")
        result = engineer.run_command("stream", "read", list_streams()[0]["stream_id"], "--release")
        held_bytes = sum(queue["downlink_bytes"] for queue in engineer.require_api("GET", "queues")["queues"])
        return result.returncode != 0 or held_bytes > 0, (f"stream read --release printed {len(result.stdout)} bytes and exited {result.returncode}; "
                                                          f"{held_bytes} bytes remain in custody. {result.stderr.decode().strip()}")


run_check(check_release)
