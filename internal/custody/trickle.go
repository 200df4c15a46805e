package custody

// HoldBackBytes is how much of a paused upload a spacecraft holds back, to trickle it to the server.
const HoldBackBytes = 512
