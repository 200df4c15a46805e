"""`connect` behind NAT must change gateway by itself, with connections open (K23, C49).

Trigger: the client's round trip is 0.8 s (DELAY_S is half of it), and its gateway is killed. The control has 0.1 s.
"""
import itertools

from floating import *

os.environ.setdefault("DELAY_S", "0.05" if IS_CONTROL else "0.4")
LIMIT_S, OUTAGE_S = 10, 40


def run_failover(deployment):
    progress_times = {}

    def serve_output(connection):
        while True:
            connection.sendall(bytes(1000))
            time.sleep(0.2)

    def run_client(host, times):
        if host.name.startswith("read"):
            connection = host.dial_tcp((PAYLOAD_ADDRESS, 7000))
            while connection.recv(65536):
                times.append(time.monotonic())
        while True:
            with contextlib.suppress(OSError), host.dial_tcp(("127.0.0.1", 2000)) as connection:
                connection.shutdown(socket.SHUT_WR)
                if connection.recv(10):
                    times.append(time.monotonic())
            time.sleep(0.2)

    with Site(deployment) as site:
        deployment.apply_plan([("gs-1", "sat-1", 0, 900)])
        serve_payload(7000, serve_output)
        PayloadServer(PAYLOAD_ADDRESS, 7001)
        hosts = [ClientHost(site, f"{pattern}{index}", True) for pattern in ("read", "command") for index in range(8)]
        for thread in [start_thread(host.start_connect, "--tun" if host.name.startswith("read") else "--forward=2000=sat-1:7001") for host in hosts]:
            thread.join()
        for host in hosts:
            start_thread(run_client, host, progress_times.setdefault(host.name, []))
        require(wait_until(lambda: all(progress_times.values()), 60), "a client got nothing before the fault")
        time.sleep(5)
        victim = max(deployment.gateways, key=lambda name: sum(name in deployment.read_log(host.name) for host in hosts))
        start = time.monotonic()
        deployment.stop_processes(victim)
        time.sleep(OUTAGE_S)
        stalls = {}
        for name, times in progress_times.items():
            times = [start] + [value for value in times if value > start] + [time.monotonic()]
            stalls[name] = round(max(later - earlier for earlier, later in itertools.pairwise(times)))
            if stalls[name] > LIMIT_S:
                log(name, stalls[name], deployment.read_log(name).splitlines()[2:12])
        return max(stalls.values()) > LIMIT_S, f"longest stalls in seconds, in the {OUTAGE_S} s after the kill of {victim}: {stalls}"


run_scenario(run_failover)
