package io.stillframe.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/** Switches of designs on trial: -Dsf.NAME=N, or NAME=N,... in the file -Dsf.knobs, which is read again and again. */
public final class Trial {
    private static final String PIN = """
            import os, sys
            node, pin = os.getppid(), int(sys.argv[1])
            cores, loops = sorted(os.sched_getaffinity(node)), 0
            for task in sorted(map(int, os.listdir(f'/proc/{node}/task'))):
                name, own = open(f'/proc/{node}/task/{task}/comm').read(), cores
                if pin and name.startswith('network'):
                    own, loops = [cores[loops % len(cores)]], loops + 1
                elif pin and name.startswith('ranges'):
                    own = [cores[-2]]
                elif pin == 1 and name.startswith(('writer', 'wal-write', 'read')):
                    own = [cores[-1]]
                os.sched_setaffinity(task, own)
            """;

    /** 1: a network loop reads its own gets from the disk. 2: it reads the other threads' too. */
    public static volatile int own;

    /** 1: questions and answers share Raft's connection. */
    public static volatile int lane;

    /** 1: a connection is flushed when its loop has no other task. */
    public static volatile int tail;

    /** 1: one-way links delay TCP's acknowledgements. */
    public static volatile int ack;

    /** 1: the gets of a turn ask the filters side by side. */
    public static volatile int x;

    /** 1: each network loop and the range loop has a core of its own, and the writers share the last. 2: only the loops are pinned. */
    private static int pin;

    static {
        read("");
        String file = System.getProperty("sf.knobs");
        if (file != null) {
            Thread.ofPlatform().name("trial").daemon().start(() -> {
                while (true) {
                    try {
                        read(Files.readString(Path.of(file)).strip());
                    } catch (IOException | RuntimeException e) {
                        read("");
                    }
                    LockSupport.parkNanos(100_000_000);
                }
            });
        }
    }

    private Trial() {}

    private static void read(String text) {
        Map<String, Integer> set = new HashMap<>();
        for (String word : text.split(",", -1)) {
            String[] parts = word.split("=", -1);
            if (parts.length == 2) {
                set.put(parts[0], Integer.valueOf(parts[1]));
            }
        }
        own = set.getOrDefault("own", Integer.getInteger("sf.own", 0));
        lane = set.getOrDefault("lane", Integer.getInteger("sf.lane", 0));
        tail = set.getOrDefault("tail", Integer.getInteger("sf.tail", 0));
        ack = set.getOrDefault("ack", Integer.getInteger("sf.ack", 0));
        x = set.getOrDefault("x", Integer.getInteger("sf.x", 0));
        int wanted = set.getOrDefault("pin", 0);
        if (wanted != pin) {
            pin = wanted;
            try {
                new ProcessBuilder("python3", "-c", PIN, String.valueOf(pin)).start();
            } catch (IOException e) {
                throw new IllegalStateException(e);
            }
        }
    }
}
