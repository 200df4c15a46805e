"""A follower with a slow disk is ignored and falls behind without bound. When another gateway fails, the shard saves nothing.

strace delays each fsync of one follower by 1 s, while one client uploads 150 MiB. Then the other follower is killed.
--control does not slow the disk. Requires strace.
"""
import time

from harness import IS_CONTROL, MIB, ApiClient, log_message, require_value, run_script

MAX_STALL_S = 10


def test_failover(cluster):
    cluster.start_cluster([("gs-01", "sat-001", 3000, 3420, 2_000_000, 50_000_000)])
    leader = next(group["leader"] for group in cluster.operator.get_json("/v1/status")["groups"] if group["group"] == 1)
    slow, fast = (name for name in cluster.list_gateways() if name != leader)
    client = ApiClient(cluster.engineer_profile, cluster.list_gateways().index(leader), timeout_s=150)
    if not IS_CONTROL:
        tracer = cluster.start_process(["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_exit=1000000",
                                        "-p", str(cluster.nodes[slow]["pid"])], "strace")
        time.sleep(2)
        require_value(tracer.poll() is None, "strace exited: " + cluster.read_log("strace"))
    status, body = client.send_stream("sat-001", 7, bytes(150 * MIB))
    require_value(status == 200, f"upload: {body}")
    log_message("uploaded; warnings:", [line for line in cluster.read_log(leader).splitlines() if "too slow" in line])
    cluster.stop_node(fast)
    killed_at, answers = time.monotonic(), []
    while time.monotonic() - killed_at < 120:
        status, body = client.send_stream("sat-001", 7, b"command\n", priority="expedited")
        answers.append((round(time.monotonic() - killed_at, 1), status, body.get("reason")))
        if status == 200:
            break
    return answers[-1][0] > MAX_STALL_S, f"with two of three gateways running, an 8-byte command got (seconds, status, reason): {answers}"


run_script(test_failover)
