"""curl sends a request in a gap through `connect`, and exits at its --max-time. The pass starts 10 s later, and the payload replies.

Expected: `stream read` prints the reply, and there is an `abandoned` event. No fault is injected.
The default uses the HTTP proxy, and the SOCKS5 proxy with --allow-other-users. A tool then writes a command to a forward in the pass, and exits.
--control uses the SOCKS5 proxy without that flag, and `connect --tun` instead of the forward.
"""
from harness import *

REPLY = b"HTTP/1.1 200 OK\r\nContent-Length: 2000\r\n\r\n" + b"r" * 2000


def main():
    with Cluster([("gs-01", "sat-001", 15, 900, 2_000_000, 50_000_000)]) as cluster:
        def serve_request(connection):
            connection.recv(4096)
            connection.sendall(REPLY)
            connection.close()

        device, kernel_device = cluster.start_proxy_device("--forward", "0=sat-001:8000"), cluster.start_tun_device()
        proxies = {"SOCKS5": "socks5h://" + device.listeners["socks_address"]} if IS_CONTROL else {
            "HTTP proxy": "http://" + device.listeners["http_address"],
            "SOCKS5 --allow-other-users": "socks5h://" + cluster.start_proxy_device("--allow-other-users").listeners["socks_address"]}
        for port, proxy in enumerate(proxies.values(), 8001):
            serve_tcp(socket.socket(), (PAYLOAD_ADDRESS, port), serve_request)
            cluster.start_process(["curl", "-sS", "--noproxy", "", "-x", proxy, "--max-time", "4", "-d", "capture", f"http://sat-001:{port}/command"], "curl")
        serve_tcp(socket.socket(), (PAYLOAD_ADDRESS, 8000), serve_request)
        cluster.sleep_until(19)
        with kernel_device.dial_tcp(8000) if IS_CONTROL else socket.create_connection(split_address(device.listeners["forwards"][0]["listen_address"])) as connection:
            connection.sendall(b"capture")
        cluster.sleep_until(23)
        summaries, is_bug_shown = [], False
        for port, name in enumerate(["write and exit in a pass", *proxies], 8000):
            stream = next(stream for stream in cluster.list_streams() if stream["port"] == port)
            if stream["delivered_bytes"] == 0:
                raise SetupError(f"the request was not delivered: {stream}")
            result = cluster.run_passvpn("stream", "read", stream["stream_id"])
            from_start = cluster.run_passvpn("stream", "read", stream["stream_id"], "--offset", "0")
            kinds = [event["kind"] for event in cluster.list_events() if event["stream_id"] == stream["stream_id"]]
            print(stream, result.stderr.decode(), "--offset 0:", len(from_start.stdout), from_start.stderr.decode())
            is_bug_shown |= result.stdout != REPLY
            summaries.append(f"{name}: `stream read` exited {result.returncode} with {len(result.stdout)} of {len(REPLY)} bytes, events {kinds}")
        return is_bug_shown, "; ".join(summaries)


run_main(main)
