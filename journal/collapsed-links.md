# A leader whose link collapses

## On separate machines

The link emulator gives each pair of nodes its own bandwidth, lets heartbeats pass, and never shrinks a TCP window. So only separate machines can say whether a leader notices a real narrow interface as quickly,
whether real loss sets the rule off wrongly, and whether contended traffic at 40,000 a second drains after each fault.
