<?xml version="1.0" encoding="utf-8"?>
<resources>
    <!-- Some televisions cut off the edges of the picture. -->
    <dimen name="margin">48dp</dimen>
</resources>
