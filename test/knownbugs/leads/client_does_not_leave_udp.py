"""K38, K39: if a path with a 20 ms round trip starts to drop UDP, a running `send` stalls although TCP and the client's probes work.

--control drops TCP and UDP to the same gateways but one, which the client notices.
"""
import fcntl

from netcluster import *

MAX_STALL_S = 15


def open_tap(namespace):
    with namespace.enter_namespace():
        descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(descriptor, 0x400454CA, struct.pack("16sH", b"tap0", 0x1002))  # TUNSETIFF with IFF_TAP | IFF_NO_PI
    return descriptor


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        laptop = cluster.namespaces["laptop"] = Namespace()
        descriptors = [open_tap(laptop), open_tap(cluster.core)]
        laptop.run_shell("ip address add 192.0.2.200/24 dev tap0; ip link set tap0 up")
        cluster.core.run_shell("ip link set tap0 master br0 up")
        cluster.clients.append(subprocess.Popen([sys.executable, os.path.join(os.path.dirname(os.path.abspath(__file__)), "delayline.py"), *map(str, descriptors), "0.01", "0", "0"], pass_fds=descriptors))
        sender = laptop.start_process([PASSVPN, "send", "sat-001:7000", "--profile", cluster.profile_paths["a1"]], env=cluster.environment,
                                      stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
        cluster.clients.append(sender)
        sender.stdin.write(b"first line\n")
        require_value(wait_until(lambda: any(stream["saved_bytes"] for stream in require_api(cluster, "a1", "GET", "streams")["streams"]), 15), "the first line was not saved")
        cluster.drop_packets("laptop", "ip saddr != " + cluster.addresses["gateway-3"] if is_control else "ip protocol udp")
        started_at = time.time()
        errors = sender.communicate(b"second line\n", 240)[1]
        stall_s = time.time() - started_at
        return sender.returncode != 0 or stall_s > MAX_STALL_S, f"send exited {sender.returncode} after {stall_s:.1f} s: {errors.decode()[-200:]!r}"


run_reproduction(reproduce_bug)
