"""A receive-only pass after an earlier handshake must carry downlink streams (C39, O8).

Trigger: a rolling restart with `safe-to-stop` in the gap before it; with --drain, a drain and undrain of the shard's leader. The control does neither.
"""
import glob
import sys

from deployment import *


def run(d):
    d.start_cluster()
    PayloadServer("10.128.1.2", 7000)
    directory = d.start_agent(outbox_settle_s=1)
    d.apply_plan([("gs-1", "sat-1", 0, 6)])
    d.apply_plan([("gs-1", "sat-1", 45, 70)], "--merge", uplink_bps=0)
    pass_end = time.time() + 70
    d.run_command("send", "sat-1:7000", "--wait", profile="alice.laptop", stdin=b"marker")
    time.sleep(8)
    d.write_file(os.path.join(directory, "outbox", "image.raw"), os.urandom(500000))
    if IS_CONTROL:
        pass
    elif "--drain" in sys.argv:
        d.run_command("cluster", "drain", "gateway-1")
        d.run_command("cluster", "undrain", "gateway-1")
    else:
        for name in d.gateways:
            d.run_command("cluster", "safe-to-stop", name, "--wait")
            d.stop_processes(name, signal_number=signal.SIGTERM)
            d.start_node(name)
    time.sleep(max(0, pass_end + 2 - time.time()))
    result = d.run_command("receive", "received", profile="alice.laptop")
    return not glob.glob(d.get_path("received", "*", "image.raw")), "after a 25 s receive-only pass, receive gave " + result.text


run_scenario(run)
