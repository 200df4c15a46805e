# link-9: a handover between receive-only contacts stops the downlink

Found by a model tester of the link. No frame was lost, and the last 23 s carried nothing.

**Cause.** A station that joined a broadcast inside a span could not find a message's start, and discarded the rest of the span.

**Fix.** A broadcast frame gives the offset of its first message. When a receiver gives up a span, it takes the messages after the last missing block. Adjacent contacts of one station share the receiver.

**Test.** `TestHandoverBetweenReceiveOnlyContacts`.

**Cost.** A hop chunk of up to 4 bytes for each message, which older stations skip. Two stations still need an overlap.
