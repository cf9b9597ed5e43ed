package io.stillframe.environment;

import java.time.Duration;

/** Gives each {@link Knob} its value, which stays the same for as long as the process runs. Any thread may ask. */
public interface Tuning {
    Tuning USUAL = new Tuning() {};

    default long valueOf(Knob knob) {
        return knob.usual();
    }

    default Duration durationOf(Knob knob) {
        return Duration.ofNanos(valueOf(knob));
    }
}
