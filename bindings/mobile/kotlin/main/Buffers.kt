package onesum

import java.nio.ByteBuffer
import java.nio.ByteOrder

/**
 * The generated code calls this on every buffer. Another order is refused, not converted, because it is ambiguous:
 * a buffer filled from a file, or made by `slice()`, says big-endian whatever its bytes are.
 */
internal fun requireNativeOrder(buffer: ByteBuffer) =
    require(buffer.order() == ByteOrder.nativeOrder()) {
        "the buffer's order is ${buffer.order()}; expected ${ByteOrder.nativeOrder()}. " +
            "Call order(ByteOrder.nativeOrder()) before putting or getting values"
    }

/** The generated code calls this on every output. Native code would write to a read-only view, and fault on a read-only mapping. */
internal fun requireWritable(buffer: ByteBuffer) =
    buffer.also { require(!it.isReadOnly) { "the output buffer is read-only; expected a writable buffer" } }
