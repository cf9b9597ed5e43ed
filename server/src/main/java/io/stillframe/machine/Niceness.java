package io.stillframe.machine;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lowers a thread's share of a busy processor. Java's own thread priorities do nothing on Linux. */
final class Niceness {
    private static final Logger LOG = LoggerFactory.getLogger(Niceness.class);

    /** About a tenth of an ordinary thread's share: enough to make progress on a machine that is never idle. */
    private static final int STEPS = 10;

    private Niceness() {}

    /** Does nothing on other systems, where the call would lower the whole process. */
    static void lowerThisThread() {
        if (!System.getProperty("os.name").equals("Linux")) {
            return;
        }
        Linker linker = Linker.nativeLinker();
        MethodHandle nice = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("nice"),
                FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
        try {
            nice.invoke(STEPS);
        } catch (Throwable failure) {
            LOG.warn("Could not lower the priority of a background thread", failure);
        }
    }
}
