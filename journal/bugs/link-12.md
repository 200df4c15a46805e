# link-12: a contact that is moved with its ID carries a fifth of its volume

Found by a model tester of the link. Its earlier station was cut off, and still dialled.

**Cause.** The spacecraft identified a hop by the contact ID, so each station's hello deleted the other's hop.

**Fix.** A permit ends with the CRC-32 of the station's name, and the spacecraft compares both.

**Test.** `TestContactMovedFromACutOffStation`.

**Cost.** Four more bytes in a permit, which an older spacecraft ignores.
