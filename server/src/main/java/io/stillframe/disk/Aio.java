package io.stillframe.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * A context of Linux's asynchronous I/O, as in io_setup(2). Each read or write has one of a fixed number of slots. The
 * C library has no functions for these calls. One thread at a time uses it.
 */
final class Aio implements AutoCloseable {
    private static final int EINTR = 4;

    /** The kernel refuses a read that would make the submitting thread wait. */
    private static final int RWF_NOWAIT = 8;

    private static final int READ = 0;
    private static final int WRITE = 1;

    // A struct iocb, on a little-endian machine.
    private static final long REQUEST_BYTES = 64;
    private static final long REQUEST_FLAGS = 12;
    private static final long REQUEST_OPCODE = 16;
    private static final long REQUEST_DESCRIPTOR = 20;
    private static final long REQUEST_BUFFER = 24;
    private static final long REQUEST_LENGTH = 32;
    private static final long REQUEST_OFFSET = 40;

    // A struct io_event. Both start with a number of the caller's, which is the slot.
    private static final long EVENT_BYTES = 32;
    private static final long EVENT_RESULT = 16;

    private static final MethodHandle SYSCALL = LibC.function(
            "syscall",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1),
            Linker.Option.captureCallState("errno"));

    private final Calls calls;
    private final MemorySegment errno;
    private final MemorySegment requests;
    private final MemorySegment prepared;
    private final MemorySegment events;
    private final MemorySegment timeout;
    private final int slots;
    private final long context;
    private int preparedCount;
    private int inFlight;

    /** The numbers of the system calls. */
    private record Calls(int setup, int destroy, int submit, int getEvents) {
        static @Nullable Calls ofThisMachine() {
            return switch (System.getProperty("os.name") + " " + System.getProperty("os.arch")) {
                case "Linux amd64" -> new Calls(206, 207, 209, 208);
                case "Linux aarch64" -> new Calls(0, 1, 2, 4);
                default -> null;
            };
        }
    }

    /** Hears how each read ended. It may prepare more. */
    interface Results {
        /** The result is a number of bytes, or an errno with a minus sign. */
        void onEnded(int slot, long result);
    }

    /** Fails where the system has no such thing, or refuses it. The arena must outlive this. */
    Aio(int slots, Arena arena) throws IOException {
        Calls known = Calls.ofThisMachine();
        if (known == null) {
            throw new IOException("it needs Linux on x86-64 or ARM64");
        }
        this.calls = known;
        this.slots = slots;
        errno = arena.allocate(Linker.Option.captureStateLayout());
        requests = arena.allocate(slots * REQUEST_BYTES, Long.BYTES);
        prepared = arena.allocate(JAVA_LONG, slots);
        events = arena.allocate(slots * EVENT_BYTES, Long.BYTES);
        timeout = arena.allocate(JAVA_LONG, 2);
        MemorySegment handle = arena.allocate(JAVA_LONG);
        check("io_setup", call(calls.setup(), slots, handle.address(), 0, 0, 0));
        context = handle.get(JAVA_LONG, 0);
    }

    /** Describes a read for a free slot. The file and the buffer must last until it has ended. */
    void prepare(int slot, int descriptor, long offset, long bufferAddress, int length) {
        prepare(slot, READ, RWF_NOWAIT, descriptor, offset, bufferAddress, length);
    }

    /** The same for a write. Submitting it may wait, as for the change of the file's time. */
    void prepareWrite(int slot, int descriptor, long offset, long bufferAddress, int length) {
        prepare(slot, WRITE, 0, descriptor, offset, bufferAddress, length);
    }

    boolean isBusy() {
        return inFlight > 0;
    }

    private void prepare(int slot, int opcode, int flags, int descriptor, long offset, long bufferAddress, int length) {
        long at = slot * REQUEST_BYTES;
        requests.set(JAVA_LONG, at, slot);
        requests.set(JAVA_INT, at + REQUEST_FLAGS, flags);
        requests.set(JAVA_INT, at + REQUEST_OPCODE, opcode);
        requests.set(JAVA_INT, at + REQUEST_DESCRIPTOR, descriptor);
        requests.set(JAVA_LONG, at + REQUEST_BUFFER, bufferAddress);
        requests.set(JAVA_LONG, at + REQUEST_LENGTH, length);
        requests.set(JAVA_LONG, at + REQUEST_OFFSET, offset);
        prepareAgain(slot);
    }

    /** Repeats the slot's last read, which has ended. */
    void prepareAgain(int slot) {
        prepared.setAtIndex(JAVA_LONG, preparedCount++, requests.address() + slot * REQUEST_BYTES);
    }

    /** Starts what has been prepared. A read that the kernel will not take ends at once. */
    void submit(Results results) {
        while (preparedCount > 0) {
            long taken = call(calls.submit(), context, preparedCount, prepared.address(), 0, 0);
            if (taken > 0) {
                inFlight += (int) taken;
                dropPrepared((int) taken);
            } else {
                int slot = (int) ((prepared.get(JAVA_LONG, 0) - requests.address()) / REQUEST_BYTES);
                dropPrepared(1);
                results.onEnded(slot, taken);
            }
        }
    }

    /** Waits until every read has ended, or for this part of a second, and reports those that have. */
    void reap(int nanos, Results results) throws IOException {
        if (inFlight == 0) {
            return;
        }
        timeout.setAtIndex(JAVA_LONG, 1, nanos);
        long count = call(calls.getEvents(), context, inFlight, slots, events.address(), timeout.address());
        if (count != -EINTR) {
            check("io_getevents", count);
        }
        for (long event = 0; event < count; event++) {
            inFlight--;
            long at = event * EVENT_BYTES;
            results.onEnded((int) events.get(JAVA_LONG, at), events.get(JAVA_LONG, at + EVENT_RESULT));
        }
    }

    /** Waits for the reads in flight, and reports none of them. Only then may their buffers be freed. */
    @Override
    public void close() throws IOException {
        check("io_destroy", call(calls.destroy(), context, 0, 0, 0, 0));
    }

    private void dropPrepared(int count) {
        preparedCount -= count;
        MemorySegment.copy(prepared, (long) count * Long.BYTES, prepared, 0, (long) preparedCount * Long.BYTES);
    }

    /** Gives an errno with a minus sign if it fails. */
    private long call(long number, long first, long second, long third, long fourth, long fifth) {
        try {
            long result = (long) SYSCALL.invokeExact(errno, number, first, second, third, fourth, fifth);
            return result < 0 ? -errno.get(JAVA_INT, 0) : result;
        } catch (Throwable e) {
            throw LibC.unusable(e);
        }
    }

    private static void check(String call, long result) throws IOException {
        if (result < 0) {
            throw new IOException(call + ": " + LibC.describe((int) -result));
        }
    }
}
