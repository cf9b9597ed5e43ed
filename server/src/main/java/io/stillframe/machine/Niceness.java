package io.stillframe.machine;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A thread's share of a busy processor, in steps from that with which the process began. Java's own thread priorities do
 * nothing on Linux.
 */
public final class Niceness {
    static final int THIS_THREAD = 0;

    /** About ten times an ordinary thread's share. It takes a right that not every process has. */
    static final int URGENT = -10;

    static final int ORDINARY = 0;

    /** About a tenth: enough to make progress on a machine that is never idle. */
    static final int BACKGROUND = 10;

    private static final Logger LOG = LoggerFactory.getLogger(Niceness.class);
    private static final int PRIO_PROCESS = 0;

    private Niceness() {}

    /** For it, and the threads that it starts. */
    public static void lowerThisThread() {
        set(THIS_THREAD, BACKGROUND);
    }

    /** Does nothing if Linux refuses, or on other systems, where the call would change the whole process. */
    static void set(int threadId, int steps) {
        if (!System.getProperty("os.name").equals("Linux")) {
            return;
        }
        try {
            int first = (int)
                    Calls.GET.invoke(PRIO_PROCESS, (int) ProcessHandle.current().pid());
            Calls.SET.invoke(PRIO_PROCESS, threadId, first + steps);
        } catch (Throwable failure) {
            LOG.warn("Could not set the priority of a thread", failure);
        }
    }

    /** Linked at its first use, and so only on Linux. */
    private static final class Calls {
        private static final MethodHandle GET =
                TimeSlice.function("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
        private static final MethodHandle SET =
                TimeSlice.function("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
    }
}
