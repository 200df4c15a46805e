"""With a floating address, a stock client must survive the loss of any one gateway (C49, O3, L43).

Trigger: eight laptops start on a network without NAT, where balancing moves one to a gateway's own address. It then goes
behind NAT, and that gateway is killed. With --offline it has no NAT and no connection, and is offline for 170 s from the kill instead.
In the control, the laptops are behind NAT from the start.
"""
import sys

from floating import *


def is_echo_answered(connection, timeout_s):
    connection.settimeout(timeout_s)
    with contextlib.suppress(OSError):
        connection.sendall(b"x")
        return connection.recv(1) == b"x"
    return False


def serve_echo(connection):
    while data := connection.recv(100):
        connection.sendall(data)


def run_failover(deployment):
    with Site(deployment) as site:
        deployment.apply_plan([("gs-1", "sat-1", 0, 900)])
        serve_payload(7000, serve_echo)
        hosts = [ClientHost(site, f"laptop{index}", IS_CONTROL) for index in range(8)]
        for host in hosts:
            host.start_stock_client()
        moved = wait_until(lambda: [host for host in hosts if not host.get_endpoint().startswith(FLOATING_ADDRESS)], 20)
        host = (moved or hosts)[0]
        connection = host.dial_tcp((PAYLOAD_ADDRESS, 7000), 20)
        if not IS_CONTROL and "--offline" not in sys.argv:
            host.enable_nat()
        require(is_echo_answered(connection, 20), "no echo before the fault")
        if "--offline" in sys.argv:
            connection.close()
        time.sleep(2)
        endpoint = host.get_endpoint()
        owner = next((name for name, address in site.hosts.items() if endpoint.startswith(address)), site.list_holders()[0])
        host.set_offline("--offline" in sys.argv)
        deployment.stop_processes(owner)
        if "--offline" in sys.argv:
            time.sleep(170)
            host.set_offline(False)
            with host.enter_namespace():
                connection = socket.socket()
            connection.setblocking(False)
            connection.connect_ex((PAYLOAD_ADDRESS, 7000))
        start = time.monotonic()
        is_answered = is_echo_answered(connection, 90)
        require(site.list_holders() not in ([], [owner]), "no running gateway holds the floating address")
        return not is_answered, (f"the client's endpoint was {endpoint}; after the kill of {owner}, answered: {is_answered} in {time.monotonic() - start:.1f} s; "
                                 f"endpoint now {host.get_endpoint()}; holders of {FLOATING_ADDRESS}: {site.list_holders()}")


run_scenario(run_failover)
