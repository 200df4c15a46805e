"""Two uploads of 3 MB through the HTTP proxy of `connect` are cut after 500 kB: one by its tool's RST, one by SIGTERM to `connect`.

Expected: the payload gets the saved bytes and a RST, and neither stream is `delivered`. --control: the tool uses the SOCKS5 proxy.
"""
from harness import *


def main():
    with Cluster([("gs-01", "sat-001", 0, 600, 8_000_000, 50_000_000)]) as cluster:
        device, ends = cluster.start_proxy_device(), {}

        def serve_upload(connection):
            ends[connection.getsockname()[1]] = read_to_end(connection)[1]
            connection.close()

        for port in (8001, 8002):
            serve_tcp(socket.socket(), (PAYLOAD_ADDRESS, port), serve_upload)
            connection = device.dial_tcp(port) if IS_CONTROL else socket.create_connection(split_address(device.listeners["http_address"]))
            connection.sendall(b"PUT http://sat-001:%d/firmware HTTP/1.1\r\nHost: sat-001\r\nContent-Length: 3000000\r\n\r\n" % port + os.urandom(500_000))
            time.sleep(3)
            abort_socket(connection) if port == 8001 else device.process.terminate()
            time.sleep(6)
        states = {stream["port"]: stream["state"] for stream in cluster.list_streams()}
        return "FIN" in ends.values() or "delivered" in states.values(), "; ".join(
            f"{cause}: the payload got {ends.get(port, 'no end')}, and the stream is {states[port]}" for port, cause in ((8001, "tool's RST"), (8002, "SIGTERM")))


run_main(main)
