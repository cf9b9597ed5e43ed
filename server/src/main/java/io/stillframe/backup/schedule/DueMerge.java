package io.stillframe.backup.schedule;

/** A full that fell due at this time. Its job begins once that moment is saved, and the schedule's last merge has ended. */
record DueMerge(long at) {}
