package io.stillframe.archive.inventory;

import static io.stillframe.archive.inventory.Standing.BUILT_ON_LOST_WRITES;
import static io.stillframe.archive.inventory.Standing.DAMAGED_DATA;
import static io.stillframe.archive.inventory.Standing.DAMAGED_MANIFEST;
import static io.stillframe.archive.inventory.Standing.HOLDS_LOST_WRITES;
import static io.stillframe.archive.inventory.Standing.LEAVING;
import static io.stillframe.archive.inventory.Standing.LENDER_LOST;
import static io.stillframe.archive.inventory.Standing.MAY_LACK_KEYS;
import static io.stillframe.archive.inventory.Standing.OTHER_KEY;
import static io.stillframe.archive.inventory.Standing.UNLISTED;
import static io.stillframe.archive.inventory.Standing.UNREADABLE;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** What backups are wanted for, as the standings that make one unfit. This is the only table of such rules. One that bars {@link Standing#LENDER_LOST} applies to a borrowed full's lender too. */
public record Purpose(Set<Standing> barred) {
    /** A deletion must spare all that may be sound. */
    public static final Purpose KEEPING = new Purpose(EnumSet.of(DAMAGED_MANIFEST));

    /** Whatever has a manifest to read. */
    public static final Purpose READING = KEEPING.barring(UNREADABLE);

    /** A new backup may follow these. */
    static final Purpose BUILDING = READING.barring(LENDER_LOST, LEAVING, UNLISTED);

    /** A tier keeps these, and others are deleted in their favour, though only once they have been read back. */
    public static final Purpose INHERITING = READING.barring(DAMAGED_DATA, LENDER_LOST, BUILT_ON_LOST_WRITES);

    /** The cluster may let go of the history that these cover. */
    public static final Purpose VOUCHING = BUILDING.barring(DAMAGED_DATA, BUILT_ON_LOST_WRITES, HOLDS_LOST_WRITES);

    public static final Purpose RESTORING = INHERITING.barring(OTHER_KEY);

    /** A standby has no operator at hand to accept a doubt. */
    public static final Purpose FOLLOWING = RESTORING.barring(MAY_LACK_KEYS);

    /** A repair reaches back beyond a restore's chain only through backups that are in no doubt. */
    public static final Purpose REACHING_BACK = FOLLOWING.barring(HOLDS_LOST_WRITES);

    public Purpose barring(Standing... more) {
        Set<Standing> all = EnumSet.copyOf(barred);
        all.addAll(List.of(more));
        return new Purpose(all);
    }

    public Purpose tolerating(Standing... fewer) {
        Set<Standing> left = EnumSet.copyOf(barred);
        List.of(fewer).forEach(left::remove);
        return new Purpose(left);
    }
}
