"""Clients must leave a gateway whose main loop has stopped (K37, K39, B3, C49).

Trigger: the reader of gateway-3's stderr, such as journald or a container's log driver, stops reading, so its pipe is full.
The control pauses the whole process with SIGSTOP instead.
"""
from netcluster import *


def run(is_control):
    with Cluster(station_count=1) as cluster:
        RecordingServer(cluster, "sat-001", 7000, b"ok")
        cluster.stop_node("gateway-3", signal.SIGTERM)
        _, log_descriptor = os.pipe()
        cluster.processes["gateway-3"] = cluster.namespaces["gateway-3"].start_process(cluster.commands["gateway-3"], stderr=log_descriptor, env=cluster.environment)
        if cluster.run_command("operator", "cluster", "safe-to-stop", "gateway-1", "--wait")[0]:
            raise SetupError("gateway-3 did not rejoin")
        time.sleep(3)
        if is_control:
            cluster.signal_node("gateway-3", signal.SIGSTOP)
        else:
            filler = os.open(f"/proc/self/fd/{log_descriptor}", os.O_WRONLY | os.O_NONBLOCK)
            with contextlib.suppress(BlockingIOError):
                for _ in range(1 << 21):
                    os.write(filler, b"\n")
        # Every gateway logs a plan change.
        profile = cluster.profiles["operator"]
        json.dump(profile | {"gateways": profile["gateways"][:2]}, open(cluster.profile_paths["operator"], "w"))
        plan_passes(cluster, [(0, 500)])
        time.sleep(8)
        processes = [cluster.start_command("a1", "send", "sat-001:7000", "--wait", stdin=subprocess.DEVNULL) for _ in range(24)]
        wait_until(lambda: all(process.poll() is not None for process in processes), int(os.environ.get("LIMIT_S", "60")))
        codes = [process.poll() for process in processes]
        messages = {process.stderr.read().decode().strip()[-120:] for process in processes if process.poll()}
        health = cluster.call_api("operator", "GET", "health", gateway="gateway-3", timeout_s=2)[0]
        problems = [problem["code"] for problem in cluster.call_api("operator", "GET", "status")[1]["problems"]]
        return codes.count(0) < len(codes), (f"of {len(codes)} sends, {codes.count(0)} succeeded and {codes.count(None)} still hang {messages or ''}; "
                                             f"gateway-3's /v1/health gives {health}; gateway-1 reports {problems}")


run_reproduction(run)
