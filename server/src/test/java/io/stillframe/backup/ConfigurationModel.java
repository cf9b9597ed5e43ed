package io.stillframe.backup;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What one cluster's settings, schedules and users should be, by the manual. */
final class ConfigurationModel {
    enum Rights {
        WRITER,
        ADMIN,
        SUSPENDED,
        REVOKED
    }

    record Timetable(Duration keep, boolean paused) {}

    final Map<String, String> settings = new TreeMap<>();
    final Map<String, Timetable> schedules = new TreeMap<>();
    final Map<String, Rights> users = new TreeMap<>();

    /** The settings and users that an operator has set since it last became a standby. */
    private final Set<String> own = new TreeSet<>();

    void set(String setting, String value) {
        settings.put(setting, value);
        own.add(setting);
    }

    void set(String user, Rights rights) {
        users.put(user, rights);
        own.add(user);
    }

    void standDown() {
        own.clear();
        pauseAll();
    }

    /** A switchover brings the users before it pauses the source, and may then be given up. */
    void relayUsersOf(ConfigurationModel source) {
        users.replaceAll((name, rights) -> own.contains(name) || source.users.containsKey(name) ? rights : cut(rights));
        source.users.forEach((name, rights) -> {
            if (users.put(name, rights) != rights) {
                own.remove(name);
            }
        });
    }

    void openBySwitchoverFrom(ConfigurationModel source) {
        relayUsersOf(source);
        inherit(source);
    }

    void openByPromotionFrom(ConfigurationModel source) {
        users.replaceAll((name, rights) -> own.contains(name) ? rights : cut(rights));
        source.users.forEach((name, rights) -> {
            if (rights == Rights.REVOKED) {
                users.put(name, rights);
            }
        });
        inherit(source);
        pauseAll();
    }

    void reopen() {
        users.replaceAll((_, rights) -> cut(rights));
    }

    private void inherit(ConfigurationModel source) {
        settings.keySet().retainAll(own);
        source.settings.forEach(settings::putIfAbsent);
        schedules.clear();
        schedules.putAll(source.schedules);
    }

    private void pauseAll() {
        schedules.replaceAll((_, schedule) -> new Timetable(schedule.keep(), true));
    }

    private static Rights cut(Rights rights) {
        return rights == Rights.REVOKED ? rights : Rights.SUSPENDED;
    }
}
