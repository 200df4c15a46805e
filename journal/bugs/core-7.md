# A port that a firewall rejects with ICMP was dialled silently

- **Found by:** a model tester of the core.
- **Symptom:** `send --wait` hung, and `send` got no `delayed` event.
- **Cause:** The edge ignored an ICMP error for its SYN, and forwarded it as a datagram.
- **Fix:** Port or protocol unreachable and the three prohibitions refuse the dial, as a RST does. Other errors for the SYN are dropped.
- **Test:** `TestLinuxFirewallRefusesADialWithICMP`.
- **Cost:** None.
