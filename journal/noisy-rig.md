# The noisy rig

**Decided:** `bench rig --noisy` stalls cores inside the kernel, and gives one follower a busy host.

On [the rig](rig.md), release 0.5.0 has an excess p50 of 4 ms. [On seven machines](release-on-seven-machines.md) it has 16 to 20, since their hosts delay wake-ups and packets.
