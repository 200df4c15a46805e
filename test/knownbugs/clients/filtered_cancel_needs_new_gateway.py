"""A filtered `stream cancel` must work while the gateways still run the previous release (O8, K5).

PASSVPN_OLD is that release, 73b1aa6. In the control, the gateways run PASSVPN too.
"""
from floating import *


def run_cancel(deployment):
    deployment.executable = PASSVPN if IS_CONTROL else os.environ["PASSVPN_OLD"]
    deployment.start_cluster()
    deployment.executable = PASSVPN
    deployment.apply_plan([("gs-1", "sat-1", 600, 900)])
    deployment.run_command("send", "sat-1:7000", stdin=b"command", profile="alice.laptop")
    result = deployment.run_command("stream", "cancel", "--port", "7000", profile="alice.laptop", check=False)
    return result.returncode != 0, result.text


run_scenario(run_cancel)
