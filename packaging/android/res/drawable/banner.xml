<?xml version="1.0" encoding="utf-8"?>
<!-- A television's launcher shows no label, so the banner spells the name. -->
<vector xmlns:android="http://schemas.android.com/apk/res/android"
    android:width="320dp" android:height="180dp" android:viewportWidth="320" android:viewportHeight="180">
    <path android:fillColor="#16261D" android:pathData="M0,0H320V180H0Z" />
    <path android:fillColor="#2E9E5B" android:pathData="M52,54L67,75H59.5L73,93H64L79,111H56.5V120H47.5V111H25L40,93H31L44.5,75H37Z" />
    <path android:strokeColor="#FFFFFF" android:strokeWidth="4" android:strokeLineCap="round" android:strokeLineJoin="round"
        android:pathData="M96,74V106H112 M138,96A10,10 0,0 0,118,96A10,10 0,0 0,138,96M138,86V106 M147,86V106M147,96Q147,86 158,86
            M181,89A10,10 0,1 0,181,103 M190,74V106M190,95A8.5,9 0,0 1,207,95V106 M214,86L220,106L227,88L234,106L240,86
            M266,96A10,10 0,0 0,246,96A10,10 0,0 0,266,96M266,86V106 M274,86L283,106M292,86L278,117" />
</vector>
