# Replies that nobody took ran the gateway out of memory

Kind: crash or hang. State: fixed.

## Who found it

Two independent testers (models), on release 0.5.0.

## How it showed

A program asked for some hundred pages of 3 MB and was slow to take them. The gateway passed 1 GB, logged `OutOfMemoryError`, and left payments on other connections unanswered.

## The cause

A read was admitted for 32 KiB. Its reply was counted only once it had come, by a call that never refused, and at less than its size as JSON. Nothing ended a connection that took no replies.

## The fix

[The gateway's room](../gateway-room.md) has the design. Nothing overdraws the room any more, and a program that keeps a request waiting loses its connection.

## The tests

`MemoryTest` holds all replies back and then lets them arrive together, so it does not depend on a race as the testers' load did.

## What it cost

A large read that finds no room has been served by a node in vain. About 48 streams of events fit, where 63 did.
