package io.stillframe.environment;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** A switch for trials, read from the file that sf.knobs names. */
public record Trial(String name, int usual) {
    private static volatile Map<String, Integer> values = Map.of();

    static {
        String file = System.getProperty("sf.knobs");
        if (file != null) {
            Thread.ofPlatform().name("knobs").daemon().start(() -> {
                while (true) {
                    try {
                        Map<String, Integer> read = new HashMap<>();
                        for (String pair : Files.readString(Path.of(file)).strip().split(",", -1)) {
                            String[] parts = pair.split("=", -1);
                            if (parts.length == 2 && parts[1].matches("-?\\d+")) {
                                read.put(parts[0], Integer.valueOf(parts[1]));
                            }
                        }
                        values = read;
                        Thread.sleep(50);
                    } catch (Exception e) {
                        return;
                    }
                }
            });
        }
    }

    public int get() {
        Integer value = values.get(name);
        return value == null ? usual : value;
    }
}
