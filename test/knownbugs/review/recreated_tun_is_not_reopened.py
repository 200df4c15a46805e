"""A spacecraft must reach its payload again, or exit so that its unit restarts it, after its TUN device is recreated (B5, C23).

Trigger: the device is deleted and created again, as a restart of the network configuration does. The control only sets it down and up.
"""
from deployment import *


def run(d):
    d.start_cluster()
    server = PayloadServer("0.0.0.0", 7000)
    d.apply_plan([("gs-1", "sat-1", 0, 500)])
    d.run_command("send", "sat-1:7000", "--wait", profile="alice.laptop", stdin=b"first")
    if IS_CONTROL:
        subprocess.run("ip link set pvpn1-2 down && ip link set pvpn1-2 up && ip route add 10.144.0.0/15 dev pvpn1-2 table 1018", shell=True, check=True)
    else:
        subprocess.run("ip link delete pvpn1-2 && ip rule delete table 1018", shell=True, check=True)
        attach_payload("pvpn1-2", "10.128.1.2")
    d.run_command("send", "sat-1:7000", profile="alice.laptop", stdin=b"second")

    def is_delivered():
        if d.processes["sat-1"].poll() is not None:
            d.start_node("sat-1")  # Restart=always
        return server.count_matches(b"second")

    result = wait_until(is_delivered, 45)
    return not result, "the command was %sdelivered; problems: %s; the spacecraft's last log line: %s" % (
        "" if result else "not ", [problem["code"] for problem in d.list_problems()], d.read_log("sat-1").splitlines()[-1][30:])


run_scenario(run)
