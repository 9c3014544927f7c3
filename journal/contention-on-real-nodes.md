# Contention on real nodes

## The question for separate machines

Seven nodes and their driver fill 32 cores at under 30,000 contended writes a second, and the link emulator never shrinks a TCP window.
Does the rate of 40,000 hold under real loss, and does a backlog drain after each grey fault, when every node has cores of its own?
