# The two hangs, on several machines

**The question.** Are the two hangs that [outlasted their overload](overload-that-ends.md) gone at the size that first showed them? One needs 10,000 clients and two exits of 8 cores each, and the other 20,000 sessions that do not fit one exit's descriptors.
One machine of 32 cores cannot drive those and leave the exits their cores. Sixteen machines of 8 cores can.
