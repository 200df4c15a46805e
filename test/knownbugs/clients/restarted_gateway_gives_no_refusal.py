"""While a gateway runs without quorum and holds the floating address, clients must get refusals (O3, C14, L21).

Trigger: all three gateways are killed, and one is restarted. In the control, that one keeps running.
"""
from floating import *


def run_outage(deployment):
    with Site(deployment) as site:
        deployment.apply_plan([("gs-1", "sat-1", 0, 900)])
        PayloadServer(PAYLOAD_ADDRESS, 7000)
        stock, native, results = ClientHost(site, "stock", True), ClientHost(site, "tun", True), {}
        stock.start_stock_client()
        native.start_connect("--tun")
        for host in (stock, native):
            host.dial_tcp((PAYLOAD_ADDRESS, 7000), 20).close()
        deployment.stop_processes("gateway-1", "gateway-2")
        if not IS_CONTROL:
            deployment.stop_processes("gateway-3")
            site.start_gateway("gateway-3")
        time.sleep(5)
        require(wait_until(lambda: site.list_holders() == ["gateway-3"], 20), "gateway-3 did not get the floating address")

        def record_dial(host):
            start = time.monotonic()
            try:
                host.dial_tcp((PAYLOAD_ADDRESS, 7000), 60)
                result = "connected"
            except OSError as error:
                result = type(error).__name__
            results[host.name] = (result, round(time.monotonic() - start))

        for thread in [start_thread(record_dial, host) for host in (stock, native)]:
            thread.join()
        return any(result != "ConnectionRefusedError" for result, _ in results.values()), f"result and seconds of each client's SYN: {results}"


run_scenario(run_outage)
