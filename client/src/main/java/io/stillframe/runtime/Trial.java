package io.stillframe.runtime;
import java.nio.file.*;
import java.util.*;
public final class Trial {
    public static volatile int poll=400, rpoll=400, gap=500, idle, a, b, c, d;
    static { read(); Thread.ofPlatform().name("trial").daemon().start(() -> { try { while (true) { Thread.sleep(100); read(); } } catch (InterruptedException e) {} }); }
    private static void read() {
        Map<String,Integer> set = new HashMap<>();
        try { for (String w : Files.readString(Path.of(System.getProperty("sf.knobs"))).strip().split("[ ,]+")) { String[] p = w.split("="); if (p.length == 2 && p[1].matches("-?[0-9]+")) set.put(p[0], Integer.valueOf(p[1])); } } catch (Exception e) { return; }
        poll = set.getOrDefault("poll", 400); rpoll = set.getOrDefault("rpoll", poll); gap = set.getOrDefault("gap", 500); idle = set.getOrDefault("idle", 0);
        a = set.getOrDefault("a", 0); b = set.getOrDefault("b", 0); c = set.getOrDefault("c", 0); d = set.getOrDefault("d", 0);
    }
}
