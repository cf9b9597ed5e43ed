package io.stillframe.backup.work;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;

/** Cuts work off from its collection once nobody waits for it. It may run hours later, when its writes would be wrong. */
final class Patience {
    private volatile boolean ended;

    /** A proxy also covers every method that a destination may gain. */
    Destination limit(Destination destination) {
        return (Destination) Proxy.newProxyInstance(
                Destination.class.getClassLoader(), new Class<?>[] {Destination.class}, (_, method, arguments) -> {
                    if (ended && !method.getName().equals("close")) {
                        throw ArchiveException.refused("the work has been given up");
                    }
                    try {
                        return method.invoke(destination, arguments);
                    } catch (InvocationTargetException failure) {
                        throw failure.getCause();
                    }
                });
    }

    void end() {
        ended = true;
    }
}
