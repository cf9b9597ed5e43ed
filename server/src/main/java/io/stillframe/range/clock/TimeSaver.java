package io.stillframe.range.clock;

import java.util.List;

/** Puts the time on disks when no log can take an entry. */
public interface TimeSaver {

    /** Any thread. Soon {@link ClusterClock#outlastsPowerCut} is true of the timestamp, if most of a range's voters answer. */
    void saveOn(List<Integer> voters, long timestamp);
}
