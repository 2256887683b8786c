# Kotlin: the collector freed a buffer during a native call

**Found** by a model-run test of the clients. 1,000 phones in one JVM submitted ones, and every coordinate of the audited sum was 997 or 998.
A few phones had uploaded memory that the allocator had reused.

## Cause

UniFFI's Kotlin converter passes a direct buffer's address, and keeps no reference to the buffer. Compiled code drops a reference
after its last use, so the buffer's cleaner could run while Rust read the memory.

A review of everything that crosses a binding found two more faults:

| What crosses | Finding |
|---|---|
| Kotlin input buffers: `prepareIntegers`, both `addTensor`, `hashModel` | Freed during the call |
| Kotlin output buffers: `copySum`, both `copyTensor` | The same converter. A read-only buffer was also written to. |
| Kotlin objects as arguments: `TensorSet`, `QuantizedUpdate`, `OpenRound` | Only the receiver was checked for being closed. A closed `TensorSet` was a use after free, and hung the test. |
| Kotlin strings, byte arrays and records | Copied |
| Swift `Data`, by reading the generator's template | The call runs inside `withUnsafeBytes` or `withUnsafeMutableBytes` |
| Python inputs | Each borrow holds a reference. `encode`, `hash_model` and `ModelFile` gave the right result in 30 of 30 calls while another thread dropped the only other reference. |
| Python outputs | NumPy owns the allocation, or gets a copy |

## Fix

`scripts/build-mobile` patches the generated source, and fails if a pattern is missing. The structure that carries the address also holds the
buffer. It is an argument of the native method, so JNI keeps it reachable until the return. Outputs must be writable, and an
object argument goes through the same check as a receiver.

## Tests

`a_buffer_that_the_caller_drops_outlives_the_native_call`, `a_closed_object_is_refused_as_an_argument`, and
`assertInvalidOutputsRefused` in the live round.

The first version of the buffer test passed without the fix, because it ran in the interpreter. With a warm-up loop, the unfixed
binding crashed in 2 of 3 runs; the committed test warms up longer and makes twice the calls.

## Cost

One field write for each buffer, and two atomic operations for each object argument. The patch must be checked again at each upgrade of UniFFI.

## The crash that 7526da4 logged

The freed buffer does not explain it. That log shows SIGILL in a native thread while the JVM was shutting down. The program counter
equals `RAX`, is 16-byte aligned like a function's entry, and lies in the middle of an instruction of `libonesum_mobile.so`. So an
exiting thread called a function pointer, probably a thread-local destructor, after the code at that address had changed.

Overwriting the loaded library in place, just before `main` returns, gave the same picture: a native thread, a JVM that is shutting down,
and a second fault while printing the frame. Its signal was SIGSEGV. Without the overwrite the program exited normally. The logged JVM had run for ten minutes, so a
new build was most likely copied over its library. No record proves that. `build-mobile` deletes the old file first, which is safe.
