# A former source served on after a start, and without a metadata majority

**Found by** a measurement and by reading, in 0.8.0.

**How it showed.** Its successor was declared, and it could read the claim, but it confirmed writes until it had a metadata leader that had looked.

**Cause.** Only that leader looked. A successor without backups of its own looked nowhere.

**Fix.** [Each node looks](../own-stop.md#when-the-metadata-leader-cannot-look) before it serves, and whenever the leader cannot. A successor without backups looks in the collection that it restored.

**Tests.** `OwnWatchTest`, and the end of `EarlierClientsTest.aFormerSourceThatIsPromotedForADrillServesOnlyNewClients`.

**Cost.** A cluster that starts as a whole serves after one read of each collection, or after 5 s if one hangs. Each node makes one call to the leader every 10 s.
