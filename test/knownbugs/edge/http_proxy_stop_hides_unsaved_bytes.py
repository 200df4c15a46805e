"""curl uploads 1.5 MB through the HTTP proxy of `connect` in a gap, into a queue of 1 MiB. `connect` then gets SIGTERM.

Expected: `connect` exits with an error that names the connection, and the stream does not stay open.
--control: curl uses the SOCKS5 proxy.
"""
from harness import *

UPLOAD_BYTES = 1_500_000


def main():
    with Cluster([("gs-01", "sat-001", 300, 900, 2_000_000, 50_000_000)], {"queue_limit_bytes": 1 << 20}) as cluster:
        device = cluster.start_proxy_device()
        proxy = "socks5h://" + device.listeners["socks_address"] if IS_CONTROL else "http://" + device.listeners["http_address"]
        with open(f"{cluster.directory}/firmware.bin", "wb") as output:
            output.write(os.urandom(UPLOAD_BYTES))
        cluster.start_process(["curl", "-sS", "--noproxy", "", "-x", proxy, "-H", "Expect:", "-T", output.name, "http://sat-001/firmware.bin"], "curl")
        time.sleep(4)
        device.process.terminate()
        exit_code = device.process.wait(60)
        time.sleep(3)
        stream = cluster.list_streams()[0]
        print(open(device.log_path).read(), stream)
        if not 0 < stream["saved_bytes"] < UPLOAD_BYTES:
            raise SetupError(f"saved_bytes is {stream['saved_bytes']}, expected a part of {UPLOAD_BYTES}")
        return exit_code == 0, f"connect exited {exit_code} with {stream['saved_bytes']} of {UPLOAD_BYTES} bytes saved; is_detached: {stream['is_detached']}"


run_main(main)
