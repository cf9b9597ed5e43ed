package io.stillframe.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Questions about processes that are not this one's children. */
final class Processes {
    private Processes() {}

    /**
     * Whether the process has let go of its files and ports. It loses its command line well before that, and where
     * nothing reaps orphans it stays alive for ever, as a zombie.
     */
    static boolean hasEnded(ProcessHandle process) {
        return !process.isAlive() || isZombie(process);
    }

    private static boolean isZombie(ProcessHandle process) {
        try {
            // The first thread turns zombie at once, while the others may still hold files.
            return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status"))
                    .containsAll(List.of("State:\tZ (zombie)", "Threads:\t1"));
        } catch (IOException goneOrNotLinux) {
            return false;
        }
    }
}
