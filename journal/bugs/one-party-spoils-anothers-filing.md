# One party spent another's allowance, or had its report refused (CR5, CR9)

**Found by** an independent test of the coordinators.

**CR5.** A party got 429 for every request, and so heard of no removal. A stay that the cluster has on record may file behind a token that no key can check. That token's name was charged before
it was compared with the report's id. It is now compared first. `TestAForgedTokenSpendsNothingOfThePartyThatItNames` shows it. A true copy of a token still shares its owner's allowance.

**CR9.** A sound report was refused as having too many values, since commas in a peer's name were counted. Only those outside strings now are. `TestCommasInANameAreNotCountedAsValues` shows it.

Neither fix has a cost.
