package io.stillframe.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Starts processes that outlive this one, and asks about them. */
final class Processes {
    private Processes() {}

    /** The program that runs another apart from this one's terminal. */
    static String detacher() {
        return System.getProperty("os.name").equals("Linux") ? "setsid" : "nohup";
    }

    /** This installation's {@code stillframe}. */
    static String launcher() {
        return Path.of(System.getProperty("stillframe.home"), "bin", "stillframe")
                .toString();
    }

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
