"""ssh sessions that LOS catches before their login ends are refused by sshd in the gap: every 30 s, the spacecraft starts 8 more logins.

--suspend starts the sessions in the gap instead, and suspends the client for the first 100 s of the pass.
--backhaul starts them in the gap, and cuts the station's backhaul for the first 100 s of the pass.
--control shortens the gap, suspension or cut to 20 s.
"""
from workbench import *

SESSION_COUNT = 32
LOS = 15
DELAY_S = 20 if IS_CONTROL else 100
IS_STARTED_IN_GAP = "--suspend" in sys.argv or "--backhaul" in sys.argv
AOS = LOS + (15 if IS_STARTED_IN_GAP else DELAY_S)


def main():
    contacts = [("gs-01", "sat-001", start, end, 2_000_000, 50_000_000) for start, end in ((0, LOS), (AOS, AOS + 400))]
    with Workbench(contacts, {"backhaul_delay_ms": 40}) as cluster:
        cluster.start_servers()
        device = cluster.start_tun_device()
        config = cluster.write_ssh_config("ssh", "")
        cluster.sleep_until(LOS + (5 if IS_STARTED_IN_GAP else -1))
        sessions = [cluster.start_shell(f"exec ssh -n -F {config} {PAYLOAD_ADDRESS} true", f"ssh{index}", device.namespace) for index in range(SESSION_COUNT)]
        cluster.sleep_until(AOS - 2)
        if "--suspend" in sys.argv:
            device.process.send_signal(signal.SIGSTOP)
            cluster.sleep_until(AOS + DELAY_S)
            device.process.send_signal(signal.SIGCONT)
        if "--backhaul" in sys.argv:
            cluster.set_partition("gs-01", True, True)
            cluster.sleep_until(AOS + DELAY_S)
            cluster.set_partition("gs-01", False, False)
        wait_until(lambda: all(session.poll() is not None for session in sessions), 90)
        failed = [index for index, session in enumerate(sessions) if session.poll() != 0]
        print(*[line for line in cluster.read_log("sshd0").splitlines() if "axStartups" in line][:3], *[cluster.read_log(f"ssh{index}") for index in failed[:1]], sep="\n")
        states = [stream["state"] for stream in cluster.list_streams()]
        return bool(failed), f"{len(failed)} of {SESSION_COUNT} ssh sessions failed, and {states.count('failed')} streams are failed, after a delay of {DELAY_S} s"


run_main(main)
